# 94.6: Each home had the whole node's credit and buffers

**Found by** reading: [several-homes.md](../several-homes.md) recorded it. It was never seen to end a node.

**Cause.** Each leader had its own 72 MiB of credit, 48 MiB for history out of order, 16 MiB of kept submissions and 16 MiB of files' windows. Each shard kept 12 MiB of blocks and hashes. None of it shrank with the heap.

**Fix.** The first four are stakes in the node's `Commons`. More than two shards divide what two would keep of blocks and hashes. Under 1.4 GiB of heap, credit, waiting history, submissions, intake and recent changes shrink in proportion, to a quarter at least.

**Test.** `WindowsTest.theHomesThatANodeLeadsGrantNoMoreThanOneWould`. The other buffers have no test of their own.

**Cost.** A node that leads many homes, or has little memory, grants smaller windows, so a long backfill may be slower. Not timed.

**Left.** A connection's unacknowledged packets are still its own. [The logs](logs-of-many-shards.md) came later.
