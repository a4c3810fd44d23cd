# 21.5: A store that was older than the backup passed for a later change

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** The nodes were killed just after a backup. The restore then replaced the backup's password with the one before it.

**Cause.** The search skipped log entries up to the backup, though the killed node's store lacked them.

**Fix.** It reads the rows of every entry that the store may lack. [21.4's](21.4-lagging-node-restores-a-password.md) times guard against this too.

**Test.** `RestoredAccessTest.aStoreThatIsOlderThanTheBackupUndoesNothing`.

**Cost.** None.
