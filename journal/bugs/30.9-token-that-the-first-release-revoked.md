# 30.9: A restore revived a token that 0.1.0 had revoked

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** The token was revoked after the backup, before the upgrade. It worked again after a restore.

**Cause.** 0.1.0 deleted the row and left no trace, and the search looked only at rows that the old data had.

**Fix.** A token that the backup has, and that data which went on from it lacks, has ended.

**Test.** `WithdrawalSearchTest.aTokenThatTheFirstReleaseDeletedHasEnded`.

**Cost.** None.
