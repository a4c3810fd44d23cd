# 45.3: A restore forgot a disabling if the account was newer than the backup

**Found by** the operator tester, a model.

**How it showed.** Dan was added after the backup, and disabled. After a restore over intact old data, the usual list of accounts gave him his password back.

**Cause.** `WithdrawalSearch` looks only at the backup's accounts. This is still open.

**Tried.** An account that only the old data has, and that is disabled there, came back disabled. That caused [52.3](52.3-lagging-node-disables-a-newer-owner.md), and was undone.

**What a fix needs.** A later enabling must overrule a lagging node's disabling, in either order, and create no account. So it needs a stored row of its own, and a mark on each such finding.

**Test.** `WithdrawalSearchTest.ofTheAccountsThatAreNewerThanTheBackupTheDisabledOnesAreKept`, expected to fail, and `tests/system/servers/list_revives_a_disabled_account_after_a_restore.py`.

## Fixed in 0.4.0

Under [the rule that fails closed](../access-after-a-restore.md), such an account comes back locked. That states no standing, and a lagging node's data is covered by its sibling's, so 52.3 cannot return by either way.

**Tests.** `RestoredAccessTest.aDisabledAccountThatIsNewerThanTheBackupIsLockedUntilTheOperatorDecides`, `aLaggingNodeLocksNobodyWhoWasEnabledAgain`, and `LostAccountsTest.nothingIsStatedOfALockedOwner`.
