# 102.1 to 102.7: Calls that waited, and smaller faults of access

**Found by** the tester of access.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 102.1 | A zip that waited for the host gave an ended token later text. Read marks and mutes were applied for one too. | Streamed answers were left to check the token themselves. | Every read checks it again before it answers, and those writes before they are logged. |
| 102.2 | An invitation that was given up undid a later removal. | The caller was checked before the wait for the parent's host. | It is checked as the delta is submitted (`Submission`). Titles, attributes and attention are checked alike. |
| 102.6 | A title that had queued for 9 s replaced a later one. | Its age was checked before the queue. | It is checked after it too. |
| 102.3 | The guide's nginx block logged a hook's secret while the node was down. | It turned off only the access log. | Hooks have their own `location`. |
| 102.4 | Posting a list of accounts again ended their push subscriptions. | Granting a known token wrote its row anew. | The subscription is kept. |
| 102.5 | A token for one conversation got 503 for ever when it took over. | A takeover on version 0 looks like a creation, which such a token may not make. | Only the account's own domain can be created on. |
| 102.7 | A deactivated person signed on to a new account, or was linked to an old one. | Only a link by the operator was checked, and only for a subject that had been linked. | Sign-on checks too, and both find the directory's user by `externalId`. |

**Tests.** The tester's seven scripts in `tests/system`, which it saw fail. `PushTest` failed before too. `ScimTest`'s new case was run only after the fix.

**Cost.** A client that closes its half of the connection can no longer set a title or mute.
