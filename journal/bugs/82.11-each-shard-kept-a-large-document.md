# 82.11: Each shard kept its last large document

**Found by** the stress tester. Short posts to eleven large conversations, each in a shard of its own, ended small nodes. So did 35 with the usual memory.

**Cause.** The cache keeps the large document in use whatever its size, and every shard has a cache.

**Fix.** `LastUsed` holds those documents for the whole node. The very last stays, and earlier ones as far as they fit in half of the cache. The others' shards are told to let go.
The same mistake was in the last rebuilt version (`Rewinds`), the documents that wait to be stored (`DocumentSaver`), and the pace of loads (`Loads`). Each now counts for the node.

**Test.** `SmallHeapsTest.shardsDoNotEachKeepALargeDocument`.

**Cost.** Large documents that are edited by turns, and do not fit together, are loaded again each time, as in a domain of one shard. An edit takes a lock only while its document has the cache past its size.
