# 31.9: A restore that was killed between two renames, and repeated, found nothing

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** The old log was in one `set-aside-` folder and the old store in the next, so neither showed a removal.

**Cause.** They are moved one after the other.

**Fix.** `restore` and `replace-node` first finish such a move.

**Test.** `RestoredAccessTest.aRestoreThatWasCutShortBetweenLogAndStoreFindsBothWhenRepeated`.

**Cost.** None.
