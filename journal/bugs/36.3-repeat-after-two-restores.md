# 36.3: After a second restore, a repeated promotion undid a removal

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** A `PUT` that one restore refused when it was repeated was taken after two.

**Cause.** Only the latest find of an address had its overtaken changes refused, and that was the first restore's own removal.

**Fix.** Those of every find are.

**Test.** `RestoredAccessTest.anInvitationThatIsSentAgainDoesNotUndoItsRemoval`.

**Cost.** None.
