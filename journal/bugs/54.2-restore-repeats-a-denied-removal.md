# 54.2: A restore repeated a removal that had been denied

**Found by** the tester of [43.2](43.2-delta-of-a-later-account.md)'s fix, a model. That fix caused it.

**How it showed.** An owner's account was lost in a restore and added again. Its removal of someone got `not_participant`. The nodes were killed and restored again, and the removal took effect.

**Cause.** A refused delta is logged, so that its text is kept. `RoleSearch` judged what only the old log has by the roles alone, and the history lists that address as an owner.

**Fix.** It passes over a delta that a logged denial or a stored refusal covers.

**Test.** `RoleSearchTest.aRemovalThatWasDeniedIsNotRepeated`, and `tests/system/servers/restore_applies_a_barred_accounts_removal.py`.
