# 94.1 and 94.2: A few large conversations ended a small node

**Found by** the load tester, after 82.10 and 82.11. A small follower ran out of heap on four conversations of 78 MB before its user made a call, and again after each restart.
One-word posts to ten conversations of 56 MB ended a small host, split or not. 82.11's own case still showed on a busy machine.

**Cause.** Those fixes limited one document, and what stayed after use. Nothing asked for room before a load: each shard, check and log loaded first and unloaded later. A document that a view pinned with no account behind it counted nowhere.
Each also took far more than its bulk. Long attributes were kept twice, packed and as runs, and a save held both twice more. This is from reading; no heap dump was taken of a dying node.

**Fix.**
- `Residence` counts every document over 1 MiB for the node, from before its load until it leaves or an account is charged for it. It replaces the cache's `LastUsed`.
- Reads, opens, listings, checks, pushes, cursors and peers' deltas ask first, and wait in one line. Idle documents leave, and busy ones after 3 s, with their checks stored.
- The log asks too, ahead of the line. A leader puts no more large documents in one entry than its smallest node's cache holds. If documents grow faster than others leave, logs and checks pause.
- A save is measured and then written into one array. The node makes one heavy save at a time. A document with many attributes keeps no runs that only repeat them.
- An earlier version can be far heavier than the present one, for which its caller was charged. The node rebuilds one such at a time, and then charges the call for it.
- With all that, a split still ended the node. Each new shard read every row, documents included, to find the ones that were no longer its own, and read-ahead threads read documents only to drop them. Both now ask the store for sizes.
- A history that has been found too large is not loaded again only to find that out.

**Wrong guesses.** One idle time for all sizes made an inbox of sixty documents three times slower, so it now follows the weight. One save at a time let a replayed log outrun the saves, hence the pause.
A lock around loads lost: it would stop other shards' loops, and free nothing.

**Tests.** `LargeDocumentsTest`, `ResidenceTest`, `LittleMemoryTest`, `StoreContractTest`, and the two scripts among the system tests.

**Cost.** Large documents that do not fit together take turns, and a shard's log can wait for another's save. Opening one with over a sixteenth of the heap in attributes encodes them again, on the loop.
A keystroke has one more look-up before its entry is applied, and reads the clock if its document is large and nobody has it open.

**Left.** The index's one thread and a backup each hold one stored document outside the count. Scans beside very large rows are slow, and an inbox of four such conversations took over 10 s on a busy machine.
