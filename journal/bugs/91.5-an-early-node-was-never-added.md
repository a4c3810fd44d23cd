# 91.5 and 91.6: Maps that came too early

**Found by** `ForwardedHttpApiTest`, which failed in most runs on a busy machine, and by seed 43000847 on 8ca1090c. Both came from this release's own fixes of identity.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 91.5 | `lattice up --nodes 5` could come up with four nodes, and the fifth answered 503 for good. | An empty node now speaks first. One that was in no map got the answer meant for a removed node, so the launcher never added it. | Only a number that has been given out gets that answer. |
| 91.6 | After a restore by 0.3.0, the domain never had a leader. | A founder still had a seat by its left-behind map, so it began to open its root. A sibling's later map took the seat first, and the root was never read. | It is read whenever the seat is lacking, and not only at the start. |

**Tests.** Two stories in `IdentityTest`.

**Wrong guesses.** For 91.5, a passing gap between two passages, and then an alarm that could not be set again. The node's log showed at once that its map lacked it.
