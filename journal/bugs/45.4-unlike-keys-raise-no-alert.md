# 45.4: Nodes whose keys folders differed raised no alert

**Found by** the operator tester, a model.

**How it showed.** A block missed one node. `lattice status` exited 3, but `lattice_problems` was 0 on all three.

**Cause.** Only the command compared the nodes' digests.

**Fix.** The leader's regular note to its siblings has its digest, and one that has differed for 10 s lists a problem.

**What failed.** The first test never saw it, because the nodes of a local federation share one keys folder. So the existing test of the command's warning had passed only while their timers happened to read that folder at different moments.
One test now replaces both, and gives a node a folder of its own.

**Test.** `OperationsTest.statusAndTheNodesSayWhenAChangeOfTrustHasNotReachedThemAll`. `tests/system/servers/unlike_keys_raise_no_alert.py` is right.
