# 95.3: After a restart, a silent host's files held up every other peer's

**Found by** the tester of storage and files, a model.

**How it showed.** A silent host owed 3,000 files. Two minutes after a restart, the follower had not yet asked a live peer for its one file.

**Cause.** One cursor went through all due rows, 64 every 5 s.

**Fix.** `files.Sweep` gives each host, and each domain of a hosted file's author, a cursor of its own, and they take turns.
Skipping unreachable peers would have been less code. But a host on 0.3.0, or one past its quota, is reachable and gives nothing either.

**Test.** `OwedFilesTest.thoseOfASilentHostOrAuthorHoldUpNoOthers`.

**Cost.** The due rows of hosted conversations are read once more each minute, 512 in each 100 ms. One domain's own files still wait for each other.
