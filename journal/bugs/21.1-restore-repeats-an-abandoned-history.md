# 21.1: A restore repeated changes from before its backup

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** After two restores and a new backup, restoring that brought back an invitation and a password from the history that the second restore had given up.

**Cause.** Old data counted as later than the backup if its log was longer. Two restores of one backup start at the same index.

**Fix.** Old data counts if it has the backup's epoch and a longer log, or an epoch that a later restore began.

**Test.** `RestoredAccessTest.whatWasLostBeforeTheBackupIsNotRepeated`.

**Cost.** Epochs are ordered by the host's clock at their start.
