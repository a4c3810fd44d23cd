# 52.3: A lagging node's old data disabled an owner who was newer than the backup

**Found by** the tester of the server's fixes, a model.

**How it showed.** Dan was added after the backup and disabled, and was enabled while one node was down. After a restore his domain called him disabled, and an editor removed him for good.

**Cause.** [45.3's fix](45.3-restore-forgets-a-newer-disabled-account.md) kept a newer account's disabled row and passed over its enabled one, so nothing overruled the lagging node.

**Fix.** That fix is undone. Dropping the earlier finding on each node would not be enough, since the lagging node has only the disabling.

**Test.** `WithdrawalSearchTest.aNewerAccountThatWasEnabledAgainDoesNotComeBackDisabled`, which failed before, and `tests/system/servers/lagging_node_disables_a_newer_owner.py`.

**Cost.** 45.3 is open again. It takes an operator who adds the account anew, and another `disable` ends it.
