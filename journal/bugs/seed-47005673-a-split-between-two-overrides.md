# Seed 47005673: A split between two overrides left the root waiting

**Found by** the simulation, on eeb3a819. The root said "waiting to hear from shards [1]" for good, while shard 1 served.

**Cause.** The root went back and was overridden, which began a new feed of accounts. Before shard 1 had heard of that, it split. A second override came while the map still had the split as pending.
Only a root that serves ends a pending split. One that is mustering adopts a child from its claim, but not one of an earlier feed, which may be of a history that the domain has left. So the parent held less than the map said, and nobody had the rest.

**Fix.** A mustering root ends a pending split once the parent's leader claims just the keys that it leaves. That is the question which `Splitter` asks.

**Test.** `WentBackTest.aSecondOverrideFinishesASplitOfAShardThatMissedTheFirst`, which failed before. The seed passes on eeb3a819 with only this fix and [the next](seed-47014489-a-map-of-the-restore-before.md).

**Cost.** None.
