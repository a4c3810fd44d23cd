# 95.1: Blocking a host that was gone stopped its loans

**Found by** the tester of storage and files, a model.

**How it showed.** `status` advises blocking a retired host. A follower that did so, and was later restored, never got back its own user's saved message, which another follower had.

**Cause.** The fix of 80.6 let the operator's block stop a loan. But a block says "nothing more", and its help says that history is kept.

**Fix.** A blocked host's history is borrowed too, up to the block. Dropping the check would have let in all that a blocked host wrote later, as soon as a lender lost touch with it.
Blocks have no date. One in the file would make the nodes' files differ when the command is run on each, so the file's own time is used. That is never before the block.

**Test.** `RestoredFollowerTest.alsoIfItsOperatorBlockedTheHostOnceItWasGone` and `butNothingThatTheBlockKeptOut`.

**Cost.** The bound errs towards keeping: a segment that spans the block is taken whole, and a file that was changed or copied later moves the bound.
What a host with a fast clock dated after the block comes only once the block is lifted. A restored domain asks its peers about each blocked host, at gaps that grow to ten minutes.

## A later edit of the file moves the bound

This is open. `BlockDatesTest.aBlockKeepsItsDateWhenAnotherIsAdded` is expected to fail.

**Attempt.** The command kept each earlier block's date in a comment of `blocked.txt`. That test then passed, and its neighbour failed: a file that is copied to the nodes later dates a block before it held there, so a restore would leave out saved text from between.
Only each node knows when a block reached it, and a restore may have lost that node's data. Noting it there was not tried.
