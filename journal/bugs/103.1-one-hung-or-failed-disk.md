# 103.1 to 103.5: One hung or failed disk held up the domain

**Found by** the core tester, with a library that makes one node's syncs hang or fail.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 103.1 | A shard that split had no leader. | The leader waited for its fork, and its heartbeats kept the others from campaigning. | A fork counts as a store that is behind: after 5 s the node stops leading. |
| 103.2 | `status` and `may-stop` called the domain well, and the stop ended all saves. | A disk was judged by the bytes that it lacked, of which a quiet domain has few. | A node that has spent 5 s writing what the others have committed stops leading and serving. |
| 103.3 | Splits and drains stood still, and revocations got 503. | The root's leader waits for its own file of the map, and kept the lead. | A node whose map has been unsaved for 5 s takes no part in any log, and says so. |
| 103.4 | A node went by an old map for good, and stayed ready. | It wrote the same bad sector again and again, in silence. | The same, and a file that failed is made anew. |
| 103.5 | The drain of a node with a failed disk never ended. | It waited for that node to erase its copies. | One that has not taken the map in 10 s is removed as a silent one is. |

Writing the other file after a failure was the first idea. On a full disk that could tear both.

**Tests.** `FailingDiskTest` and `SlowNodeTest.soDoesAnyNodeWhoseDiskHangsOnOneSmallEntry`, which all failed before, and `a_hung_disk_counts_as_well_and_holds_up_a_split.py`.

**Cost.** A node reads the clock once more while a committed entry is being written. One sync of over 5 s now sends that node's clients elsewhere.
A disk that hangs is noticed only at a write.
