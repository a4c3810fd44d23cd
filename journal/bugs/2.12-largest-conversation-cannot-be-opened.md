# Bug 2.12: the largest conversations could not be opened on a node in use

Found by the API tester. One with 140 MB of content was reset, as a download and as a snapshot, while any other connection held a byte.

**Cause.** `Pool` spared a claim larger than itself only if that was its only claim. The pools for calls and for open conversations had the same fault.

**Fix.** A pool's largest claim counts towards the whole as one share at most. With all of it, a pool may hold twice its size, which a lone claim always could.
A call's cost is at most a conversation's greatest size, since a weight can count the content twice.

**Test.** `PoolTest.oneThingLargerThanThePoolFitsBesideWhatOthersHold`.

**Cost.** None in the worst case of memory. When the others fill the pool too, whoever holds most still gives way, so two of the largest downloads cannot run at once.
