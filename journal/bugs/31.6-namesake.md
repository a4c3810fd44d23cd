# 31.6: A second restore repeated a lost conversation's invitations in its namesake

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** A conversation was lost by a restore and created again under its name. A second restore let the first one's participants into the second.

**Cause.** Finds named a conversation only by its id.

**Fix.** Each also names the delta that created it, which the history must hold.

**Test.** `RestoredAccessTest.aNodeThatStartsLateUndoesNothingThatWasDoneMeanwhile`.

**Cost.** None.
