# 81.5: A node that woke applied calls that had been given up

**Found by** the access tester. Four calls went to a paused node, hung up, succeeded elsewhere, and were later reversed. When the node woke, a leaver was active again and a temporary password replaced the user's own.

**Cause.** A change to accounts is filled in from the latest commit, whenever its request is read. Only a user's change of password asked whether its client was still there.

**Fix.** A write's age now starts when the kernel received it, and the kernel also says whether the client has hung up (`TcpState`). A clock that starts at reading would miss the pause, and waiting to read the close is a race.

| Write | Gets 503 | Checked |
|---|---|---|
| Any | After 6 s; after 1 s if its client has closed; once the node that passed it on has given up | At routing, and after its token's check |
| To accounts, links, names, blocks, groups and subscriptions | Also as soon as its client has closed | In `AccountLog`, on every try |
| To a participant | The same | When its handler begins |

The stricter rule is for cut links, after which an old request and its close arrive together and look new. Hashing passwords does not age a request.
A group's members and the lifting of a block now also depend on the rows that they read, so an entry that is held up on its way to the leader takes no effect.

**What remains.** A proxy that holds a call back, and never passes on the close, defeats this. So does a pause between the check and the log, if the row has meanwhile changed and changed back, as a display name can. Only a condition from the caller would close those: the held call has the same bytes as one that is meant now, and a directory sends no condition.
`call_held_back_by_a_proxy_undoes_a_later_one.py` is expected to fail.

**Tests.** `TokenApiTest.aNodeThatWakesGivesNoAccessBackForACallerWhoHasGone` and `HttpServerTest.aWriteThatLayUnreadForLongIsRefusedThoughItsConnectionIsOpen`. Both failed before.

**Cost.** One system call for each HTTP write, and none for a keystroke. A client that closes its half at once, as `nc -N` does, gets 503 for the second and third kinds. A write that waits 6 to 10 s for a leader now gets 503.
