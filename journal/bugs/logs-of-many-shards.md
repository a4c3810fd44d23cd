# The logs of many shards ended a small node

**Found by** reading, after [94.6](94.6-buffers-for-each-shard.md), and then shown on real nodes.

**How it showed.** A node of 1.25 GiB held 50 shards. While its disk took no writes to the logs, people pasted 400 MB through its siblings, and it ran out of heap.

**Cause.** Each log had its own limits: 32 MiB unwritten as leader, 8 MiB under way to each follower, and 32 MiB written but not applied. A follower took whatever it was sent.
Only applying freed entries, so a guest, which never applies, kept them all, as did a log that waited for its store. Each leader also queued 16 MiB of commands.

**Fix.**
- `LogMemory` counts the first three for the node. A log may take as much as is left free, so stuck ones cannot starve the rest.
- A follower whose log is full drops entries, and answers as if none had come. Once it has room, it refuses the gap, and the leader goes back. A leader of 0.4.0 does so too.
- A full leader takes no proposals, and so falls no further behind. It gives way once its disk has taken nothing for 0.75 s.
- Each finished write frees entries. Waiting commands have a stake in the node's `Commons`.

Even parts lost: one busy shard among many idle ones would get a small window. Refusing entries at once lost too: the leader would repeat them as fast as the link allows.

**Relatives.**
- Each channel of each shard's connections queued 32 MiB before it dropped messages. They now share one room by the same rule (`TcpSiblingsTest`).
- A recovery's cut held the old document beside the one that it made, did not wait for room, and left a weight of 0, so that the next load did not wait either. All three are mended. Only the last has a test.
- The index and a backup each hold one document outside the count. Neither grows with the shards: a node has one indexing thread, for documents up to 32 MiB, and sends one backup at a time.
  `backups_beside_large_conversations_on_a_small_node.py` tries both at the limits, and passed before this fix.

**Tests.** `LogMemoryTest`, `RoundsTest`, `LargeDocumentsTest`, and `stalled_disk_ends_a_small_node_with_many_shards.py`. `FaultSimulationTest` also passed 600 seeds with the limits cut to a few entries.

**Cost.** A follower with a slow disk may be sent entries twice. A log that is over 8 MiB behind in applying reads from its disk, where that was 32 MiB. A keystroke compares a few numbers, since under 16 KiB is not counted.

**Left.** Each log may pass each limit by one entry, or none could be sure to go on. That is a paste of 256 KiB as a rule, and a round of 2 MiB at worst.
