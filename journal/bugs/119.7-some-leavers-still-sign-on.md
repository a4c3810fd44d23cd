# 119.7: Three kinds of user who were deactivated before sign-on was set up could sign on

**Found by** the tester of restores, a model. The fix of [110.6](110.6-leaver-from-before-sign-on.md) missed them. Part of the third is open.

| Who | Cause | Fix |
|---|---|---|
| A leaver whose record was then given to a newcomer, with another `externalId` | Without sign-on, no link refuses that. The leaver's id then pointed to an active account. | A leaver's id gets no new account while their record has another, and no user has theirs. |
| One who was deactivated before `finish-upgrade`, by a `PUT` without `externalId` | Format 4 keeps no earlier id, and it was dropped before the index of links was written. | At format 4 the index gets each leaver's id, and any that a record loses. |
| One who was made and deactivated after a backup and before `finish-upgrade`, if that backup is restored | The account's row has no `left_as` at format 4, and the user is lost. | The restore takes the id from the old root's index. |

Refusing to hand a record on was the other way to mend the first. It would also have refused a directory that corrects an id.

**Test.** `some_deactivated_users_still_sign_on.py`, which failed before. It has since gained a split, an id that is lost before its user leaves, and users who must still get in.

**Cost.** If a user was once deactivated, or lost their id at format 4, and that id is later corrected, whoever truly has it needs a user or a link. A restore reads the old root's leavers once more.

**Open.** If 0.4.0 itself deactivated the third kind, the index lacks the id. Only the user's JSON in the old data has it, which the restore cannot parse. That was not tried. `restore_forgets_a_leaver_of_the_last_release.py` is a known issue.

By reading, the id is also lost if 0.4.0 dropped it, if only another shard's old data is used, or if a restore loses a record that was handed on.
