# Seed 55001292: An added node with a disk from before a restore stays out (open)

**Found by** the seeds, and traced on 31e80466.

**How it shows.** A domain is restored, its added nodes are emptied, and one is added again. That one then gets its disk from before the restore. It keeps the old map, and says that its setup is not the others'.

**Cause**, from reading. `Rivals.heard` lets an added node take the restored map only if it is alone with its own. The other emptied nodes are in the old map and answer it. My first story left those switched off, and passed.

**No fix was tried.** It was found after the last change that a tester could try, and this rule decides which disks are erased. Emptying the node ends it.

**Test.** `OutlivedRestoreTest.oneWithADiskFromBeforeCatchesUpBesideEmptiedOnes`, expected to fail. It also fails without the fix of seed 52000948.
