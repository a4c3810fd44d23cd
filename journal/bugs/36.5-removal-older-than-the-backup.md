# 36.5: A restore repeated a removal that was older than its backup

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** After a mistaken restore of another branch, the right backup lost someone who had been invited again before it was taken.

**Cause.** All that a later epoch held past the shared versions counted as later than the backup, also what it had inherited.

**Fix.** In another epoch's data, a change counts only if it is dated after the backup's last entry in that conversation.

**Test.** `RestoredAccessTest.aRemovalThatIsOlderThanTheBackupIsNotRepeated`.

**Cost.** Between two restores this rests on the host's clock, as the order of epochs does.
