# 82.8: A split during a backup kept its space

**Found by** the packs tester. One node kept 148 MB for 96.

**Cause.** The backup's snapshot made the one compaction keep the rows that were shed, and the mark that asks for it was cleared all the same.

**Fix.** A manual compaction waits for the views that are open when it is asked for. That covers a rebuild's view, and the compaction after packing.

**Test.** `ManualCompactionTest.aViewFromBeforeTheDeletionOnlyPutsItOff`.

**Cost.** The space comes back only after the backup.
