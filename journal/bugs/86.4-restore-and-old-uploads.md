# 86.4: `restore` ran out of memory on the files in an old log

**Found by** the backup tester, with 800 MiB of uploads in the log and 1.25 GiB of memory.

**Cause.** The search for ended access replays the old log's rows into memory, and files' chunks are rows.

**Fix.** `OldShard` leaves the chunks out of what is replayed.

**Test.** `restore_runs_out_of_memory_on_old_uploads.py`, which runs only by name, as it needs 3.5 GB of disk.

**Cost.** Each old entry is parsed once more in each pass. The logged history of conversations whose participants changed is still held in memory.
