# 82.5: A watcher was kept at a node that could not reach a shard

**Found by** the testers of records and of backups. A stream of `/v1/events` named 5 of 12 changes, and stayed open. `/ready` said yes at such a node.

**Cause.** A connection waited, and so was sent away, only for an open or a delta. `/ready` skipped shards without a seat on the node.

**Fix.** A watcher waits while any shard has no passage, and is sent away after 5 s. It stays if most of that shard's copies say that they do not serve, since nothing can change there.
`/ready` needs a serving copy of every shard.

**Wrong guess.** Sending every watcher away failed an older test, which rightly keeps them while a shard has no majority.

**Tests.** `RemotePassageTest.aWatcherIsSentAwayFromANodeThatCannotReachAShard`, and `ready_while_a_shard_is_down` among the system tests.

**Cost.** Two dead nodes look like a cut. So while a shard has lost two, watchers keep reconnecting, and no node is ready. The guide has the balancer fall back on `/health` then.
