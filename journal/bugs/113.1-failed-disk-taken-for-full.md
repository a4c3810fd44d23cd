# 113.1: One failed disk made a split domain refuse every file

**Found by** the tester of storage, a model. A node's disk failed every call. The two healthy nodes then answered each upload with 413, also after it was switched off.

**Cause.** `File.getUsableSpace` gives 0 for any error. The node reported that as its free space, and its siblings keep the last report of a node that is away.

**Fix.** A disk that does not say reports -1, and its siblings keep its last real figure. The planner still moves nothing there.

**Tests.** `dead_disk_of_one_node_refuses_all_files.py`, and a case in `FileLimitsTest` that failed before. It costs nothing.
