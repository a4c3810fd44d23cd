# Seeds 47014489 and 47016754: A map from the restore before kept the founders from their root

**Found by** the simulation, on eeb3a819. Both seeds are one story. A domain is restored, grows, and moves two of the root's seats to added nodes. Then the command of release 0.3.0, which leaves the map's file in place, restores a backup with the same count of restores.

**Cause.** A root that is still unnamed replaces the node's map only if their counts of restores differ, since a store lags its log and may open as its restore left it. So all three kept the old map, and two had no seat.
The third formed a root with the two emptied nodes, which had taken that map from it. That root named itself, its map gave the seats back to the founders, and the other two could not join what had gone on without them.

**Fix.** A founder notes at its start whether its root's log holds nothing but its first entry. If so, the store does not lag, and the map is not its own.

I first asked whether there was a log at all. That changed nothing, since a restore writes one.

**Test.** `IdentityTest.norDoesOneFromAnEarlierRestoreOfTheSameBackup`. With two founders removed it failed before. Both seeds pass on eeb3a819 with only this fix and [the one before](seed-47005673-a-split-between-two-overrides.md).

**Cost.** A founder of a domain that has split or grown reads its root's log twice at a start, if that has one segment. The story is rare on real nodes: one refuses to start if 0.3.0's restore found any withdrawal, and a domain that then ran under 0.3.0 has a name.
