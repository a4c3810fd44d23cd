# 101.10: A restored follower called a saved write held

**Found by** the tester of records, a model. Bob's post got 201, and his domain was restored from before it while the host was away. The repeat got 202.

**Cause.** Only a denial asked whether the history that is yet to come back may hold the first try.

**Fix.** Until the domain has caught up with a host since its restore, a write with a key gets 503 where it would get 202. It is held and delivered as before.

`Copies.mayHaveLost` was the obvious test, but it forgets at each start. A domain that was restored once would then have lost its 202 at every restart without the host. So from format 5 the log notes each host's first catch-up.

**Tests.** `RepeatAfterRestoreTest`, where one case failed before and one guards that restart, and `saved_write_is_called_held_after_a_restore.py`. `ReplacementTest`, `RestoredFollowerTest` and `restore_calls_a_saved_replacement_refused.py` expected this 202 on their way. They now expect 503, and check that the write is held.

**Cost.** A new write cannot be told from a repeat, so it gets 503 too, for ever if its host never returns. One row for each host and shard after a restore.

**An override** loses entries too, and was at first not counted. The row now names the log's era, and so does a node's own memory of a catch-up, since a survivor may run on through the override. Two cases in `RepeatAfterRestoreTest` failed before. The cost is the same, once after each override.
