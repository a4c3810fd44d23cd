# 21.2: A restore undid a removal whose author had gained the right since the backup

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** Someone read again who had been removed by an account newer than the backup, or by an editor who had taken over from a disabled owner.

**Cause.** The repeat left out invitations of lost accounts, and the server's own statements. The removal was then refused.

**Fix.** Both are repeated too. A lost account stays listed, as after a recovery from a follower, and as an owner it cannot be deposed.

**Test.** `RestoredAccessTest.aRemovalStandsWhoseAuthorsAccountIsNewerThanTheBackup`.

**Cost.** One more field in an order.
