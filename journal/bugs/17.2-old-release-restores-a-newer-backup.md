# 17.2: Release 0.2.0 restored a backup that it could not serve

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** 0.2.0 restored a backup of this release, said that all was well, and answered 500 for each conversation.

**Cause.** The rows had a new format, but the backup's first line did not. 3.12's fix had raised only the data folder's mark, which a backup does not hold.

**Fix.** The line says `lattice backup 2`, and both 1 and 2 are read.

**Test.** `OperationsTest.aRestoredHostRecoversNewerHistoryFromItsPeer` checks the line. `UpgradeTest` restores the earlier ones.

**Cost.** To go back to 0.2.0 takes a backup from before the upgrade, as it really always did.
