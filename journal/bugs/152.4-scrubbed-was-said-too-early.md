# 152.4, 152.6: "Scrubbed" and `erased` were said with the text on disk

**Found by** testers, which are models. The rest's length and the late folder were known from earlier runs, and the failed job from reading.

| How it showed | Cause | Fix |
|---|---|---|
| `scrub --status` exited 0 during the rest, or while an erasure waited for a member. | It knew only of scrubs that had begun. | Each shard's leader adds its `Backlog`. `ScrubSurvey` makes the one list that ends a scrub, and that the command and the metric show. |
| The host waited for a domain that had left before the text was written. | It waited for every domain that it lists. | It waits for those that may read some of a span. |
| A node without a copy had the text in a set-aside folder, or set one aside after its scrub. | Only a copy looked, and only once. | Every node's report has its folders. |
| A backup kept the old tables. | RocksDB deletes none that an iterator has open. | A copy is done once the files that its compaction replaced are gone. |
| An erased file's digest was in RocksDB's manifest. | That has each past table's first and last key. | Every change begins a new manifest, and one flush follows the compaction. |
| A stalled scrub was followed by a rest of up to a day. | The rest went by the clock alone. | A scrub counts for no more than 2 s and its store at 10 MiB/s. |
| After one failed step, a node said that it was at work until it restarted. | Nothing cleared the flag. | It names the conversation, goes on with the others, and tries again. |
| Seed 70002596 had the text at one node for good. Its disk was from the middle of a scrub, and returned afterwards. | It had all of the log that was deleted, so it was not rebuilt, and took the domain's word that the scrub was done. | A store notes its own scrubs, and keeps the jobs of any that it has missed (`OwnScrubs`). |
| A chain of backups brought an erased conversation's blocks back for good. | A stub does not show the drop, and a scrub skipped what an earlier one had purged. | `Stubs` reads the erasure's row, and every scrub looks for such blocks. |

**A fault of the fix.** `message_erasure`, which kills a node in its scrub, then once stayed at `erasing`, and ended after a restart. The likely cause is a table that a cancelled compaction had begun: RocksDB looks for those only every six hours, and the scrub now rightly waited for it. Each compaction now ends with that look. That run's files were not examined in time to confirm it.

**Options that lost.** Rolling the manifest only at a scrub needs an option that RocksDB's Java binding cannot change while a store is open. A metric of the list alone would alert in a domain that erases all day, so the rest has a metric of its own.

**Tests.** `ScrubObstaclesTest`, `ScrubPaceTest`, `ErasureTest`, `ManualCompactionTest`, and the testers' cases. `erasure_that_a_host_forges` now requires exit 3 of a member that still has the text.

**Cost.** Each flush and compaction writes a new manifest, on RocksDB's own threads. A node lists its data folder each second. A scrape of a node with the root shard asks every copy, and waits half a second at most. A scrub makes three seeks for each conversation that was ever erased.
