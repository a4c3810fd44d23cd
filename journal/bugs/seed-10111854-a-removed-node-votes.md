# Seed 10111854: a removed node was the third vote for two old roots

**Found by** the random simulation. The root's leader threw in `EntryFeed.begin`.

**Cause.** One of the first three nodes had been drained and emptied, and ran on. An empty node spoke to nobody, and nobody speaks first to a removed one. So for ten minutes it went by the first map, which gave it a seat.
The other two then got roots from before the drain. The three elected a leader with no override, and used terms again that the true history had used.
When the true third seat returned, no era told the histories apart. It acknowledged entry 711 of a log that had 15.

The earlier guess, that shards split off again had reused an era, was wrong. The stores that opened at entries 9 to 13 were the root's.

**Fix.**

| Where | What |
|---|---|
| `Gossip` | An empty node reports to the others, and so learns at once that it was removed. It keeps that map, and gives it to old roots, which then wait for the true seat. |
| `Following.contradictsCommits` | A follower whose leader has another term at a place that it has committed falls silent, keeps its data, and says why. |

Ignoring the acknowledgement would have let the follower serve the other history. Rebuilding it would erase what may be the only true copy, with no operator's word.

**What remains.** If the emptied node hears from nobody before the two old disks start, the history still forks. That is three bad disks. The check of terms misses a fork in which both sides used the same terms at the same places.

**Tests.** `WentBackTest.aRemovedNodeThatWasEmptiedIsNoThirdSeatForTwoOldRoots` and `OperatorSlipTest.aNodeStaysOutIfTwoOldDisksHaveGoneOnWithAnEmptyStandIn`.

**Cost.** A follower compares at most one more term for each append, in memory.
