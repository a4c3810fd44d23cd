# 82.12: One account's resumes ended a node

**Found by** the stress tester. Hundreds of sockets that each sent 2,000 resumes with their `Hello` filled the heap.

**Cause.** In a crowd, resumes are put aside, and nothing counted them. Those of closed sockets stayed too.

**Fix.** Each counts towards its account's share of open conversations. One for which there is no room goes ahead, to be shown or refused at once. They go with their session or their `Close`.
Opens that wait at a gateway for a shard had no count either, and are now part of the connection's unfinished input.

**Test.** `SmallHeapsTest.resumesThatAreHeldBackCountTowardsTheirAccountsShare`. The meter `idle_resumes` counted conversations, which hid the growth. It now counts resumes.

**Cost.** A few look-ups for each resume that is put aside.
