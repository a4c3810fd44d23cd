# 106.4: A restore of older backups that was given up ended hooks

**Found by** reading, with the fix of [97.3](97.3-abandoned-restore-of-two-backups.md). A node that had lost its data was given two backups from before an earlier restore, and was then replaced. The domain ended a limited token that only the later backup had.

**Cause.** A limited token that the backup lacks was reported as revoked, so that its secret could not come back without its limits. The node had nothing that named the domain's epoch, so its findings were not dropped.

**Fix.** Such a token is a finding of its own, which ends nothing in a domain that has the token with limits.

**Test.** `RestoredAccessTest.norDoesOneWhoseBackupsAreFromBeforeAnEarlierRestore`, which got 401 before, with and without `--keep-tokens`.

**Cost.** None. By reading, such a node can still lock an account that is disabled in the later backup and was enabled since. A late node of the earlier restore must do just that.
