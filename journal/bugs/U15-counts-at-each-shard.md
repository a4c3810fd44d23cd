# U15: A split multiplied the quotas for files

**Found by** reading the journal against the promises.

**Cause.** Each shard compared only its own count with the quota.

**Fix.** Before a file is taken, the other shards are asked for theirs (`files.UseElsewhere`). Summing the counts would be wrong, since both halves of a split keep the whole count. So from format 5 each shard also notes what it has added itself.

**Test.** `FileLimitsTest.aSplitNeitherMultipliesAQuotaNorCountsAFileTwice`.

**Cost.** In a split domain each file waits for one round trip between shards, or for 1 s while one is down. That shard's last answer then counts. Files that arrive at once are [99.6](99.6-uploads-at-once-passed-a-quota.md). What other shards stored before format 5 is not added.

## The count of invitations stays as it is

It is kept in memory, at the root's seats. Each gap needs a fault that no user can cause, or 50,000 invitations of strangers in a day, and then allows one more day's share for each node.
Without a leader, a count for the whole domain could only refuse every invitation. Logging the counts would end the other two gaps, for a commit at the root in every creation. That was not tried.
`InvitationLimitTest.aPowerCutForgetsNothing` is expected to fail.
