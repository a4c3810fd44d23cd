# 50.1: One slow answer ended `lattice up`

**Found by** the fixer of unsteady web tests. With three other federations on the same four cores, `up` ended with "does not answer: Read timed out". The fixer of Java's tests saw the same in TroubleTest.

**Cause.** The start waits three minutes for each node. But the wait for its relay connection asked for the node's status, which is allowed 5 s, and took one failure as final.
Making the demo accounts had the same fault, found by reading: a node that was ready answers 503 while it has no leader.

**Fix.** Both ask again after no answer or a 503, within the same three minutes. Any other refusal, or a process that has ended, still stops the start at once.

**Test.** LocalNodeTest. **Cost.** None.
