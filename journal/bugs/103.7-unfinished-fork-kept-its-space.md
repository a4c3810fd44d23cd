# 103.7: A node that died in a split kept `shards/N.unfinished`

**Found by** the core tester, a model. The folder's hard links kept all of the shard's tables, after its copies had been made elsewhere.

**Cause.** Only a repeat of the same fork deleted it. So a fork that failed on a running node left it too.

**Fix.** A start deletes such folders, and so does a fork however it ends. Failing to delete one stops neither.

**Tests.** Two in `ShardFoldersTest` failed before. The finder's script is `killed_split_keeps_its_disk_space_for_good.py`.

**Cost.** None.
