# 36.6: A restore took changes as made that had been refused for an unknown account

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** A creation was refused, the missing account added, and the conversation created. A restore then forgot every removal in it. In 36.7 a refused handover took effect, and the only owner was removed.

**Cause.** Logged invitations were judged by the accounts at the end of the old data.

**Fix.** They are judged by those at their place in the log. What came before the backup is now read from the backup's own history, which needs no judging.

**Test.** `RestoredAccessTest.aRefusedCreationHidesNoRemovalFromTheRealOne` and `whatWasRefusedStaysUndone`.

**Cost.** None.
