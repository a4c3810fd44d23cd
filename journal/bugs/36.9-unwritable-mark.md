# 36.9: A mark that could not be written kept a node out

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** Writes to `committed` failed, and the node started over every second, even after `replace-node`.

**Cause.** [23.1's fix](23.1-unreadable-log-and-a-power-cut.md) replaced that file only if it could not be read.

**Fix.** A mark whose write fails is deleted, and the node serves on.

**Test.** `UnreadableLogTest.aMarkOnABadSectorIsWrittenElsewhereWhileItsNodeServesOn`.

**Cost.** The node has no mark until its next commit.
