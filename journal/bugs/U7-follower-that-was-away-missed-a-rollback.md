# U7: A follower that was away did not notice a rolled-back host

**Found by** the fix of 33.1, which left it.

**How it showed.** All of a host's disks went back, and its log grew past its old length before the follower returned. Two copies differed at one version, and nobody was told. What the host had written at the reused indexes was never listed.

**Cause.** A position is an epoch and an index, and a rollback changes neither for long.

**Fix.** A host that lost any version that a follower holds has lost the last one. So the follower stores with its position which conversation changed last (`follow.LatestChange`), and compares that head on each connection. If it stops, the follower compares all, and has everything listed again.
The first form asked at the connection's start. It read a cold row on the loop, and failed `StoppedCopyTest` and `BulkBesideTypingTest`. It now waits for the listing's first page, and does not ask if that conversation is being fetched.
A random name for each of the host's terms was the other design. It needs both ends upgraded, and one position to stand for every shard's terms.

**Test.** `EndedRecoveryTest.alsoIfTheFollowerIsAwayUntilTheHostHasWrittenMore`.

**Cost.** At most one want on each connection, and from format 5 one small row beside the position.

**Left.** These still show only when the conversation is opened or changed: the follower held nothing that was lost, and the host wrote for it at a reused index; or only some of a split host's shards went back.

The test of the first passed by chance once invitations were logged: its 50 keys had made only a few entries. It now makes one for each key, and fails again.
