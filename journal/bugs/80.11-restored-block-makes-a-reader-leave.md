# 80.11: A restore brought back a lifted block, which made a reader leave

**Found by** the tester of backups, a model.

**Cause.** History that came back was judged by the backup's blocks. Only someone who had written there since was spared.

**Fix.** From format 5, blocks do not judge hosted history that is recovered, nor followed history that is dated before the restore.

**Test.** `BlockedInvitationsTest`.

**Cost.** An invitation that a blocked person made while the domain was down is let in too: nothing tells it from one that was accepted. So is one that a host backdates. A host whose clock was fast by more than the outage lasted can still cause the departure.
