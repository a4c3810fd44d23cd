# 99.6: Uploads at the same moment passed a split domain's quota

**Found by** the tester of the API, a model. Under a quota of 4 MiB, each shard took an upload of 3 MiB.

**Cause.** The other shards were asked only when an upload began, and only for what they had stored. Fetched files and a successor's files had the same gap.

**Fix.** All three go through `files.Charge`. It logs a claim, reads every shard's latest count and claims, and logs the file only while its claim stands. Claims that do not fit together are withdrawn and made again after a random pause, so a file that fits is not refused. The leader deletes a claim that has stood for 15 to 30 s, as when its node has died.

One count at the root was weighed. It would stop all uploads with the root, and a crash between the two logs would leave it wrong for good.

**Test.** `FileLimitsTest.uploadsAtTwoShardsAtOnceFillAQuotaAndNoMore`, which failed before, the test of a dead node beside it, and `uploads_at_once_pass_a_split_domains_quota`.

**Cost.** In a split domain, each file takes one more commit and one more round trip between shards. Near its quota, an account can get 503 for half a minute after a node's death. A shard that is silent for a second still counts by its last answer, so that it stops no other's uploads.
