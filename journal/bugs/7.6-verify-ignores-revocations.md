# 7.6: verify ignored the folder's revocations for a root given with --root

**Found by** the second operator tester, a model. An export under a revoked key was "intact" with `--keys` and `--root` together.

**Cause.** The folder's lists were matched to its own roots before the others were added.

**Fix.** `KeysFolder.rootsWith` adds them first. It costs nothing.

**Test.** `DamagedKeysTest.verifyAppliesTheFoldersRevocationsToARootThatItIsGiven`, which failed before.
