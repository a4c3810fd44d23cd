# 80.12: A restore that was given up or repeated ended hooks

**Found by** the tester of backups. One node was restored and then replaced, and the domain that had gone on ended its newer hooks and locked an account. Repeating a restore to add `--keep-tokens` also ended limited tokens.

**Cause.** A node logged its findings in whichever domain it joined. And a second restore took the tokens that the first had ended for revoked, though that store had never run.

**Fix.** Findings about a domain's own present epoch are dropped, since a restore would have begun another. That also covers a restore that was cut short, which moving the file in `replace-node` would not. A restore gives the limited tokens that it ends a trace of their own, which the next ignores if that store's epoch was never named.

**Test.** `RestoredAccessTest.aRestoreThatIsGivenUpEndsNoToken` and `norDoesOneThatIsRepeatedToKeepTokens`. Both failed before.

**Cost.** None.
