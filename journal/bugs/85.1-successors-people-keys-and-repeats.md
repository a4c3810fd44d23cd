# 85.1, 85.2, 85.4, 85.5, 86.1, 87.7: A successor took the wrong people, and its keys and repeats went wrong

**Found by** the testers of the HTTP API, of backups and of records, all models.

| How it showed | Cause | Fix |
|---|---|---|
| It took along someone whose removal was held, or was lost by a restore and not yet repeated. | Only departures were looked for. | `Remaining` applies held removals and demotions, and those that a restore has found. |
| A key that had posted in the origin was refused in the successor. In mid-copy it broke the copy. | A message's id came from the account and the key alone, and copies keep their ids. | From format 5, the id in a conversation with an `origin` depends on that conversation too. A repeat matches either. |
| The repeat of a saved one got 413. | Room was checked first, for today's files. | A complete copy is recognised before anything is sent. |
| The repeat of a denied one succeeded, or got `key_reused`. | No denial was logged, and the creation names the origin's version. | The denial is logged in the origin, with a digest of the request. |

Giving the copies new ids would have mended the second too, but every plan under way would have changed with the upgrade.

**Test.** `SuccessorTest`.

**Cost.** Each post over HTTP looks at its document once more. An owner who removes the caller in mid-copy can still leave half a successor.
