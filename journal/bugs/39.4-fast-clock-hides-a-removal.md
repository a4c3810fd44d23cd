# 39.4: A clock that was ahead at the backup hid a removal from a second restore

**Found by** the tester of [36.6's fix](36.6-refused-for-an-unknown-account.md), a model that did not write the code.

**How it showed.** The backup's last edit was dated ahead. A removal after one restore was undone by the next.

**Cause.** [36.5's fix](36.5-removal-older-than-the-backup.md) counted only what was dated after that edit.

**Fix.** What is dated after the later epoch began counts too.

**Test.** `RoleSearchTest.aRemovalOfALaterEpochCountsThoughTheBackupsClockWasAhead`.

## A clock that is put back after the restore

If the clock was still ahead at the first restore, the removal was dated before that too. And if the backup's own epoch had begun under that clock, all of a later epoch's data passed for older, and was not searched.

**Fix.** What the later epoch ordered itself counts, whatever its date. A hosted conversation's row names the first such version. Of two epochs, one that descends from the other is the later.

**Test.** `RoleSearchTest`, `WithdrawalSearchTest.descentOrdersTwoEpochsWhateverTheirClocksSaid` and `tests/system/servers/clock_put_back_after_a_restore_hides_a_removal.py`. All fail without it.

**Cost.** One comparison for each hosted edit, and two numbers in the row. Clocks still order two epochs of which neither descends from the other, what an epoch took over from another, and two epochs' changes to one person's role.

**Still open.** `WithdrawalSearchTest.aDisablingInALaterSiblingEpochCountsWhateverTheirClocksSaid` shows the first of those three, and is expected to fail: the later epoch passes for older, and its disabling is lost.

## Fixed in 0.4.0

Under [the rule that fails closed](../access-after-a-restore.md), two epochs are never put in order. Data of either can take access away, and neither can give it.

**Tests.** `WithdrawalSearchTest.aDisablingInASiblingEpochCountsWhateverItsClockAndLength`, `RoleSearchTest.aRemovalOnAnotherBranchCountsWhateverItsDate` and `RestoredAccessTest.whatEndedInAnUnorderedEpochStaysEndedAndIsListed`.
