# Seed 52000948: An emptied node took the map of an old disk (open)

**Found by** the random simulation, on 03f1f214.

**How it shows.** After a restore, a node is emptied and added again just as one of the first three starts with a disk from before the restore. The new node never takes part. It loses nothing, and says that it needs a new data folder.

**Cause.** An empty node takes a map from any founder, here the one from before the restore. The other two do not list it yet, so `Fence` holds it to have outlived the restore, which is final.

**No fix was tried.** A node that has never held data need not stop for good. But by the old map it opens a store at once, so it cannot tell that from its folders, and a mistake in `Fence` can lose edits.

**Test.** `OutlivedRestoreTest.soDoesItIfThatFounderHasADiskFromBeforeTheRestore` is expected to fail. Its control passes.

## Seed 52002978

In the same run, a founder got a disk from before a restore while the others rebooted, and all waited with the message of [66.5](66.4-old-maps.md). By its trace it is that open bug: the disk's term is of an era that an override had begun.
