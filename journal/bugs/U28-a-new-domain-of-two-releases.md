# U28: A new domain that began with two releases lost its old node

**Found by** reading [the design](../active-format.md).

**Cause.** A new domain begins in the newest format, at which the old node stops.

**Fix.** `lattice found` waits until each of the three has lately reported that format, and names the one that has not. So it also no longer goes by the word of a node that has long since stopped.

**Test.** `new_domain_of_two_releases.py`. Before, it failed in some runs only, presumably those that a new node led first.

**Cost.** Founding may take a second longer.

## What remains

At format 3, a left-behind folder that no node can read keeps its node waiting, and `status` names it. No fix is safe: only its contents tell it from a shard with saved edits that an old root has forgotten ([66.1](66-very-old-disks.md)).
`VeryOldDisksTest.aRootFromBeforeTheUpgradeWaitsForNoLeftBehindFolderThatNobodyCanRead` is expected to fail.

Going back to 0.3.0 after the map was stamped is still untried. A map is stamped only once `finish-upgrade` has been run, after which the guide's way back is a restore.
