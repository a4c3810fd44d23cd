# Seed 52000948: An emptied node took the map of an old disk (partly open)

**Found by** the random simulation, on 03f1f214.

**How it shows.** After a restore, a node is emptied and added again just as one of the first three starts with a disk from before the restore. The new node never takes part. It loses nothing, and says that it needs a new data folder.

**Cause.** An empty node took a map from any founder, here the one from before the restore. The other two do not list it yet, so `Fence` holds it to have outlived the restore, which is final.

**Fix.** A founder gives its map to an empty node only if it has a lease, or sees that map's root serve. Without a lease, that node could take part in no other shard anyway. Founders and the root's seats still get the map at once, since the root may need them before it can serve.

**Test.** `OutlivedRestoreTest.soDoesItIfThatFounderHasADiskFromBeforeTheRestore`, which failed before. On 03f1f214 the seed fails, and passes with this fix.

**Cost.** While the root is down, an emptied node may wait for its map.

**Open.** It still happens if the old disk's map gives the emptied node a seat of the root: `soDoesOneThatHadASeatOfTheRootOnThatDisk` is expected to fail. Holding the map back from such a node could leave a root that has lost two disks with no way to refill them, so that was not tried. Nor was letting the node start afresh: by the old map it opens a store at once, so its folders do not show that it never held data.

## Seed 52002978

In the same run, a founder got a disk from before a restore while the others rebooted, and all waited with the message of [66.5](66.4-old-maps.md). By its trace it is that open bug: the disk's term is of an era that an override had begun.
