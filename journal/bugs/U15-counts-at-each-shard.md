# U15: A split multiplied the quotas for files

**Found by** reading the journal against the promises.

**Cause.** Each shard compared only its own count with the quota.

**Fix.** Before a file is taken, the other shards are asked for theirs (`files.UseElsewhere`). Summing the counts would be wrong, since both halves of a split keep the whole count. So from format 5 each shard also notes what it has added itself.

**Test.** `FileLimitsTest.aSplitNeitherMultipliesAQuotaNorCountsAFileTwice`.

**Cost.** In a split domain each file waits for one round trip between shards, or for 1 s while one is down. That shard's last answer then counts. Files that arrive at once are [99.6](99.6-uploads-at-once-passed-a-quota.md). What other shards stored before format 5 is not added.

## A power cut reset the count of invitations

It was kept only in memory, at the root's seats.

**Fix.** From format 5 the root's leader also logs each invitation that was counted, among the rows that expire, and a seat that starts reads them. Nobody waits for that entry, since every creation would then depend on the root.

**Cost.** One small entry at the root for each delta that invites a stranger. A power cut still forgets those that were under way, or were made while the root had no leader. Without a leader each node still counts for itself, and past 50,000 in a day the oldest are still forgotten early.

**Test.** `InvitationLimitTest.aPowerCutForgetsNothing` failed before.
