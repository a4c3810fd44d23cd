# 45.3: A restore forgot a disabling if the account was newer than the backup

**Found by** the operator tester, a model.

**How it showed.** Dan was added after the backup, and disabled. After a restore over intact old data, the usual list of accounts gave him his password back.

**Cause.** `WithdrawalSearch` looked only at the backup's accounts.

**Fix.** An account that only the old data has, and that is disabled there, comes back disabled.

**Test.** `WithdrawalSearchTest.ofTheAccountsThatAreNewerThanTheBackupTheDisabledOnesAreKept`, which failed before, and `finds/operator/list_revives_a_disabled_account_after_a_restore.py`.

**Cost.** If some old data has such an account disabled and later data has it enabled, it must be enabled again.

**Still open.** `WithdrawalSearchTest.aNewerAccountThatWasEnabledAgainDoesNotComeBackDisabled` shows that, and is expected to fail. Dropping the earlier finding on one node would not be enough, since a sibling that lagged may have only the disabling.
