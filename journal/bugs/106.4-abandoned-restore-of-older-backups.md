# 106.4: A restore of older backups that was given up ended hooks

**Found by** reading, with the fix of [97.3](97.3-abandoned-restore-of-two-backups.md). A node that had lost its data was given two backups from before an earlier restore, and was then replaced. The domain ended a limited token that only the later backup had.

**Cause.** A limited token that the backup lacks was reported as revoked, so that its secret could not come back without its limits. The node had nothing that named the domain's epoch, so its findings were not dropped.

**Fix.** Such a token is a finding of its own, which ends nothing in a domain that has the token with limits.

**Test.** `RestoredAccessTest.norDoesOneWhoseBackupsAreFromBeforeAnEarlierRestore`, which got 401 before, with and without `--keep-tokens`.

**Cost.** None.

## It also locked an account that was enabled since

The first try's store never ran, so it named no epoch, and no domain could cover it. A restore now notes in the store what its backup covers, and that stands for the store until it has run. If the domain does not cover that backup, the rule of [110.7](110.7-missed-data-undid-later-access.md) spares an account that was enabled in the present epoch.

**Test.** `RestoredAccessTest.norDoesItLockWhoeverWasEnabledSince`, which failed before in both cases.
