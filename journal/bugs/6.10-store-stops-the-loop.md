# A store that was behind stopped the loop

**Found by.** The project's own journal, in [heartbeats-and-crowds.md](../heartbeats-and-crowds.md).

**How it showed.** We held the syncs of one real node's tables and wrote 80 MB. It no longer answered `/health`.

**Cause.** RocksDB makes a write wait for a free buffer, and the loop writes.

**Fix.** RocksDB has buffers to spare, and entries wait instead while two are full. Heartbeats go on. After 5 s the node stops leading and serving until it has caught up. A rebuild and a restore wait for a flush.

**Test.** `SlowNodeTest.storesThatAreBrieflyBackedUpDelayEntriesAndDeposeNobody` and `aLeaderWhoseStoreStaysBackedUpHandsOver`.

**What went wrong on the way.** The other half of this entry, the order in which [two copies of zstd](../two-copies-of-zstd.md) are loaded, still has no test. The crash has never been reproduced at will.

**Cost.** A leader whose store alone is stuck is replaced after 5 s, where its stopped loop was missed within one. The store is asked once for each megabyte written.
