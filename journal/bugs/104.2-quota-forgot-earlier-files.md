# 104.2: A split domain's quota left out what 0.4.0 had stored in other shards

**Found by** the tester of the operator's tools, a model. Two files of 3 MiB passed a quota of 4, one before the upgrade and one after.

**Cause.** Shards told each other only what they had added since format 5.

**Fix.** They also tell the rest of their count, and the largest rest counts.

**Tests.** `FileLimitsTest.whatAnotherShardCountedBeforeFormat5CountsOnce` and `quota_forgets_files_from_before_the_upgrade.py` failed before.

**Cost.** One more field between shards, and a scan of one payer's rows for each answer.

## What stays open

If 0.4.0 stored one payer's files in several shards after their split, all but the largest count are still left out. `whatTwoShardsEachCountedBeforeFormat5IsSummed` is expected to fail.

No exact answer can be had. Both halves of a split keep the whole count, so one file from before it and one in each half leave the same counts. A file's row has no payer, and a history shows only who named a file, if anyone did.
Summing would refuse people who are within their quota, by up to the number of shards: `aCountFromBeforeFormat5IsNotDoubledByASplit` guards that.
