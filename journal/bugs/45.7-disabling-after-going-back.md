# 45.7: A restore undid a disabling that 0.2.0 made after the domain had gone back to it

**Found by** the operator tester, a model.

**How it showed.** Dan got a new password after an upgrade. The domain went back to 0.2.0, disabled him, was upgraded again and was restored. He signed in with that password.

**Cause.** Release 0.2.0 does not date changes to accounts, and they all counted as older than any dated one.

**Fix.** A node reads its old data oldest first. An undated change counts as later than the dated ones in older data, if it disables or has reached their generation (`WithdrawalSearch.datedAfter`).

**Not chosen.** Counting every one so. A password that merely came back with 0.2.0's backup would then undo a later disabling.

**Test.** `WithdrawalSearchTest.anUndatedChangeInNewerDataFollowsADatedOne`, which failed before, and `tests/system/servers/restore_undoes_a_disabling_made_after_going_back.py`.

**Cost.** One node must have both sets of old data. A dated change still wins if the restored backup itself has it, from the upgrade that was given up.

**Still open.** `WithdrawalSearchTest.anUndatedDisablingInNewerDataFollowsTheBackupsDatedChange` shows that, and is expected to fail. The rule was not extended to the backup: epochs of 0.2.0 are ordered only by their counts of restores, so an old password could then undo a disabling that the backup has.

## Fixed in 0.4.0

Under [the rule that fails closed](../access-after-a-restore.md), no date is read. The data of 0.2.0 is in doubt, so its disabling locks the account, and its passwords are never taken.

**Tests.** `WithdrawalSearchTest.anUndatedDisablingOutlastsTheBackupsDatedChange` and `dataInDoubtEnablesNobody`.
