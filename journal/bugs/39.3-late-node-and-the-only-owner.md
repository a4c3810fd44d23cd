# 39.3: A node that started late left a removed owner in place

**Found by** the tester of [36.6's fix](36.6-refused-for-an-unknown-account.md), a model that did not write the code.

**How it showed.** Only the late node knew that the backup's only owner had handed over and been removed. She stayed, and read new text.

**Cause.** A late find names no heir, and we had then left the last owner alone.

**Fix.** She is removed all the same. The conversation then has no owner, so an editor may take it over.

**Wrong guess.** We also suspected that a statement of standing could overtake a removal, and had the leader plan again until nothing was left. Neither the tester's 400 conversations nor our 100 showed that, so the change was dropped.

**Test.** `LoweringsTest.aLateFindRemovesTheOnlyOwnerButNamesNoHeir`.

**Cost.** Any editor may take over, and not only the heir.
