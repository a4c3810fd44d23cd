# 82.4: Uploads filled a sibling's disk

**Found by** the tester of storage, a model.

**How it showed.** Uploads through a node with room got 201 until the other nodes' disks were full, and no text could be saved.

**Cause.** Only the disk of the node that took the call was asked, though every copy stores the file. Fetches and successors had the same flaw.

**Fix.** Each copy's node counts, and so does one to which the shard is moving, by the free space in its last report. That is checked again before each write, since an upload need not state its size.

**Test.** `FileLimitsTest.aSiblingsFullDiskStopsFilesFromUsersAndPeersUntilItHasRoom`.

**Cost.** A node that went down with a full disk stops files until it is back with room, or is replaced. One that has not been heard since the start stops none, or no file could be added while a node is down.
