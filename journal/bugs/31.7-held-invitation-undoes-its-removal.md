# 31.7: After a restore, a held invitation undid the removal that had followed it

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** A partner's invitation was saved, but the answer was lost. The person was removed, and the host restored. The partner sent the invitation again, and it was ordered.

**Cause.** A restored host takes a lost delta as new. A client's or a program's repeat would do the same.

**Fix.** The search also notes each lost change that gave more than its subject last had, and the leader refuses those before any new edit.

**Test.** `RestoredAccessTest.anInvitationThatIsSentAgainDoesNotUndoItsRemoval`.

**Cost.** As any refusal does, it takes its writer's later deltas with it, whose text is kept. Only the last 16 such changes of one participant are noted.
