# U1: Added nodes went on as a second domain after a restore

**Found by** reading: [the design](../nodes-that-outlive-a-restore.md) left these cases open.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Their domain had removed two founders | They asked nobody. | They go on asking the configured addresses, which a restore takes again. A removed founder counts only if it was restored, so one that founds anew stops nobody. | `OutlivedRestoreTest.thoseThatReturnAskFoundersThatTheyHadRemoved` |
| No old data | `restore` had no map, so it neither waited nor asked. | It waits out the lease. If the node's map is missing, older than the backup's, or lacks the node, it asks the backup's nodes, and with two added ones it wants `--others-are-off`. | `restore_on_new_machines_misses_added_nodes.py` |
| A suspended machine | Its monotonic clock stood still, so it kept its lease. | The lease's clock adds the wall clock's jumps ahead (`LeaseClock`). | `OutlivedRestoreTest.thoseThatWakeFromSuspensionHaveNoLease` |

**Cost.** A restore with no old data takes 10 s, and its refusal comes only once the backup has been read. A domain without two of its founders keeps dialling their addresses, and its added nodes wait 3 s at a start.
A wall clock that is set some 9 s ahead ends that node's lease until its next report is answered. A grown domain reads one more clock for each message of a log.

## What cannot be fixed

Each has a test that is expected to fail.

| Case | Why | Test |
|---|---|---|
| Two added nodes have the root, and cannot reach the restored ones at the addresses that they know | They see what the founders' death would show them, and must outlive that. | `thoseWithTheRootStopThoughTheyStayCutOff` |
| A machine is frozen with all its clocks, and wakes cut off beside another that shares a shard | No time has passed for it. Only asking the root at every commit would do, at a round trip for each keystroke. That was not tried. It lasts at most 10 s. | `norHaveThoseWhoseWallClocksStoodStillToo` |
| No old data, and the nodes were added after the backup | Nothing that `restore` can read names them. Wanting the option from every domain would make it a habit. | `restore_knows_of_no_nodes_added_since_the_backup.py` |
