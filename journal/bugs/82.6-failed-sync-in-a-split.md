# 82.6: One failed sync in a split ended the process

**Found by** the packs tester, with one EIO from the new shard's folder.

**Cause.** The folder was made, synced and locked on the root's loop, outside the log's handling of disk errors.

**Fix.** If making it fails, opening its files fails and tries again, so the log reports and repeats it like any other disk error. A running shard has no lock of its own, since the root's covers it. My first plan, to repeat `Posts.open`, would have needed its own retries and state, and a rule against an empty child beside a parent that had not opened.

**Test.** `ShardFoldersTest`, and `sync_error_in_a_split_ends_the_process.py`.

**Cost.** If the folder could not be created at all, the copy has no memory in tmpfs, and so waits for both siblings after its next restart.
