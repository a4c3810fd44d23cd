# 104.6: `backup --since` failed with over about 200 shards

**Found by** the tester of the operator's tools, a model.

**Cause.** The earlier backup's moment went in the query, and passed the 4,096 bytes of a request's first line.

**Fix.** A moment that does not fit goes in the body of a `POST`. Shorter ones stay in the query, which nodes of 0.4.0 read.

**Tests.** `AdminAccessTest.theChangesSinceABackupOfTheMostShardsCanBeAskedFor` failed before. The finder's `backup_of_changes_fails_with_many_shards.py` passes.

**Cost.** None.
