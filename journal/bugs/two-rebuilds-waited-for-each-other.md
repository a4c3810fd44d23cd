# Two rebuilds waited for each other

**Found by.** The log's simulation, at seed 10708.

**How it showed.** One node ran without a leader, and the other two waited for a store for ever.

**Cause.** A node fell out of the leader's log, and asked for a store as recent as that log's start. The leader's store then failed. The third node's store was too old for both, and could not advance without a leader.
The old leader would have settled for it once both siblings ran, but the first node held to the demand of a leader that was gone.

**Wrong guess.** We had blamed the test's state machine, which settles only when an entry arrives. Nothing obliges a state machine to settle, nor can it settle what it does not know to be committed.

**Fix.** A node whose siblings keep refusing it goes back to its own files, which it has not yet touched.

**Test.** `PassingErrorTest.aNodeThatIsBehindDoesNotWaitForTheStoreOfALeaderThatNeedsItself`.

**What went wrong on the way.** Going back after 10 s without a donor also ended rebuilds from donors that were only slow (`SlowNodeTest`). Refusals now count, and silence does not.

**Cost.** Such a node opens its files again every 10 s while it is refused.
