# 106.3: A departure that 0.4.0 saw refused was not tried again

**Found by** reading, with the fix of [93.7](93.7-blocked-inviter-kept-the-last-owner.md). Someone whom a blocked person had made the last owner stayed so after the upgrade.

**Cause.** 0.4.0 deleted the row that has a leader look at the invitation as soon as the departure was on its way.

**Fix.** The one sweep of earlier releases' invitations runs again at format 5, and also lists those that are declined.

**Test.** `ForgottenDeparturesTest`, which failed before. It deletes that row as 0.4.0 did, and does not run that release.

**Cost.** After `finish-upgrade` each shard reads its invitations once, in the background, with one log entry for every 256.
