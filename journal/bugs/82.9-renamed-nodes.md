# 82.9: `status --wait` called renamed nodes down

**Found by** the backups tester. All three served under new names, and it exited 1.

**Cause.** The first answer's map replaced the file's URLs for good, and that map still had the old ones.

**Fix.** Each round asks at the file's URL first, and at the map's if that fails.

**Test.** `status_calls_renamed_nodes_down.py`.

**Cost.** A stale URL in the file that does not answer costs its timeout in each round.
