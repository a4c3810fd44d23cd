# Seed 31004013: a root from before the split served beside its own shards

**Found by** the random simulation, and first traced by the tester of seats. A follower stopped a conversation, because its host had lost versions that a shard still held.

**Cause.** Two old roots and an empty one elected a leader without an override, so no era began. A root that holds every key compared itself with the shards only in a later era than the first.

**Fix.** It now does so in any era, if its node has a shard's folder (`Muster`). The empty seat was a removed node's, which is [mended too](seed-10111854-a-removed-node-votes.md).
With the first change alone, the seed went on to fail as that one does.

**Test.** `WentBackTest.threeRootsFromBeforeTheSplitFindTheirShardsWithoutAnOverride`.

**Cost.** A node that restarts in the middle of the first split serves only once it has applied that again.
