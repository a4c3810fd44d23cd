# 123.5: A copy whose loop hung was reported as serving and leading for good

**Found by** the core tester, a model.

**How it showed.** In a split domain, one shard's loop hung in a read at its leader. The siblings took over, but `GET /admin/nodes` still listed that copy as serving. The node's drain never ended, since the move waited for the copy to hand over. In another run a healthy copy of that shard began to move, and stopped its saves again and again.

**Cause.** Each copy reports from its own loop. The root's loop kept the last report, and passed it on as fresh.

**Fix.** After 5 s without a report, `Posts` says that the copy neither serves nor leads. It counts single seconds on the root's loop, so a pause of the whole process does not count.

**Test.** `drain_never_ends_beside_a_hung_shard.py`, seen to fail. There is no simulated one, because a simulated node has one loop for all shards.

**Cost.** A timer a second for each copy. A loop that is busy with one task for 5 s holds up moves and splits of its shards until it reports again.
