# 106.1: A restore did not read the data in `left-behind`

**Found by** reading, and then shown on real nodes. A node came back with the only disk that showed a disabling and four removals, and set it aside by itself. The next restore gave all that access back.

**Cause.** `restore` read what commands had set aside, and not what the node had.

**Fix.** It reads those copies too, as one more set. That can hold one shard twice, so only a higher shard's keys are left out of a copy.

**Test.** `restore_skips_left_behind_data.py`, which was wrong before, also with `--split`.

**Cost.** A restore reads more. As with any old data that no restore has acted on, a copy from long ago can lock an account whose password differs there.
