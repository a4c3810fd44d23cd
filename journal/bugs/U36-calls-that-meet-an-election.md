# U36: An operator's call that meets an election

**Found by** the project's own records.

**`nodes add` failed if the root's leader changed meanwhile,** and did not say that a repeat is safe. `nodes drain` had the same fault. Both now repeat the call for 20 s, and then say so. `NodesAddTest` shows it.

**A bare `/halve` that got 503 may still split, and its repeat splits again.** `lattice split` was safe already, and the load tool now is. The 503 now names the `?shards=` with which a repeat is safe; that wording has no test.
The call itself cannot be mended: its repeat is the same bytes as a wish for a second split. Requiring `shards` would break every script that follows the manual. A test in `SplitCallsTest` is expected to fail.
Refusing a bare call for a while after a 503 was weighed, and not built: the node that answered may be dead, a client that timed out got no 503, and a true second split would be refused.
