# 104.3: `status` missed a backdating or an acknowledgement that a node lacked

**Found by** the tester of the operator's tools, a model. The list had gone only to the directory's keeper, and `status` exited 0.

**Cause.** `JoinedDirectory` had a comparison of its own, of serial numbers alone.

**Fix.** It uses `RevocationList.includes`, as `trust import` does, and only for lists that this root signed.

**Test.** `status_misses_a_backdating_that_a_node_lacks.py` failed before.

**Cost.** None.
