# 30.3: A token that was newer than the backup outlasted a disabling

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** After a restore the account was disabled and enabled. Posting the operator's list then made the old token valid again.

**Cause.** Only the backup's tokens had a trace with their generation, so nothing knew that this one had ended.

**Fix.** The restore leaves such a trace for each token that is valid in the old data.

**Test.** `RestoredAccessTest.aTokenThatIsNewerThanTheBackupCanStillBeEnded`.

**Cost.** A row for each such token.
