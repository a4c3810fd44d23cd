# Where delay should gather

## The problem

A node wrote to all its waiting clients in one turn of its loop. We saw the cost twice.

- With 4,000 viewers of one conversation (`own/audience.json`), everyone else's p50 rose from 52 to 73 ms and their p99 from 102 to 129.
  On seven cores it was 420 ms for all. Each of the four or five nodes on a keystroke's way was busy writing for 10 ms or more, and the log's messages waited.
- In the peers' many-documents workload, raising the load from 10,500 to 14,000 keys/s raised the p99 to 734 ms, yet the writes
  merged little. The delay lay in the log's round trips, where waiting saves nothing, and not in front of the writes.

A write costs about 12 µs whatever it carries, and writes are over half of such a node's time. So all of a full node's delay should be there.

## Options

| Option | Outcome |
|---|---|
| Longer rests between sweeps of all clients | Not built. For the same worst wait, a sweep merges half as much as a line does: its mean wait is half its longest. |
| Hold every write for a fixed time | Not built. It would win the comparison of CPU time, and delay every keystroke on nodes that have time to spare. |
| A paced line for crowds alone | The others were back at 52 and 102 ms. The crowd's own p99 went from 131 to 124. |
| **A line for everyone too**, 48 writes a turn, which slows only once the loop is 70% busy | Below. |

Many documents, on a machine where Hocuspocus had a p99 of 1,113 ms at 3,500 keys/s. One run each:

| Keys/s | p99 before, ms | After | Keys per CPU-second, before and after |
|---|---|---|---|
| 7,000 | 210 | 124 | 2,800, 3,043 |
| 9,000 | 300 | 229 | 3,290, 3,414 |
| 10,500 | 903, with a profiler | 668 | 3,632, 3,699 |
| 15,000 | 1,987 | 865 | 5,056, 5,083 |

We had estimated 1.4 times the keys per CPU-second, and got a few percent: a full node merged about as much before, only later.
What improved is the wait.

Twice Hocuspocus's keys per CPU-second is out of reach in that workload. Both systems make 12 writes for a key, those alone take 140 µs, and
twice would leave 133 for everything. A quarter of a node's time is the kernel waking the clients' processes.
