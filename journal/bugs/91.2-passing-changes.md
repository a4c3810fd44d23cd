# 91.2 and 91.3: A split and a forwarded call were refused over a passing change

**Found by** the project's own tests, after other fixes had shifted their timing.

| Bug | How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|---|
| 91.2 | A split was refused as if another had begun. | Any change of the map outran it, such as the placer's noting a node's cores. | It is tried again unless the shards have changed. | `FirstSplitTest` |
| 91.3 | A call got 503, "no copy serves". | It was refused at once while its node was between two passages, though sockets wait. | It waits up to a second. | `ForwardingTest` |

**Wrong guess.** We took 91.3 for the cause of `ForwardedHttpApiTest`'s failures. It is real, but they went on, and came from [91.5](91.5-an-early-node-was-never-added.md).

**Cost.** A node that reaches no copy takes a second longer to say so.

`SearchIndexTest.aSpoiledIndexIsMadeAgain` failed at the same time, and was itself wrong. Its exact count included what the log's replay indexes again, so it would have passed with no index made from the store at all.
It now spoils the index twice, and counts on a flushed store.
