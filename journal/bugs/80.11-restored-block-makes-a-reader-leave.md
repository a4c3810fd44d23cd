# 80.11: A restore brought back a lifted block, which made a reader leave

**Found by** the tester of backups, a model.

**Cause.** History that came back was judged by the backup's blocks. Only someone who had written there since was spared.

**Fix.** From format 5, a block that was lifted makes nobody leave over hosted history that is recovered, or followed history that is dated before the restore. At first no block did, which was [90.2](90.2-restore-shows-what-a-block-hid.md).

**Test.** `BlockedInvitationsTest`.

**Cost.** A host whose clock was fast by more than the outage lasted can still cause the departure.
