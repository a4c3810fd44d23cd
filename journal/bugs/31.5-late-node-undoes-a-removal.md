# 31.5: A restored node that started late undid a newer removal

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** The node's finds were logged when it returned. A lost role change among them added someone who had been removed since the restore.

**Cause.** They were ordered at any later time, whatever had happened meanwhile.

**Fix.** [31.1's](31.1-second-restore-undoes-a-removal.md) fix adds nobody. The leader also notes for each address the latest find that it has acted on, so that a late node's copy of it does not remove someone who was invited again. A late find names no owner.

**Test.** `RestoredAccessTest.aNodeThatStartsLateUndoesNothingThatWasDoneMeanwhile`.

**Cost.** A removal that only the late node knew of is made late, even if that person's role was set anew meanwhile.
