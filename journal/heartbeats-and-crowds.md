# What can keep a leader from its heartbeats

A follower campaigns after 0.2-0.75 s of silence. We looked for ways in which load alone causes that, and found two.

## The store stops the loop

RocksDB stops writes at 36 tables that await compaction, and the loop writes to it. Compaction ran at RocksDB's low priority, nice 19, which on a full core is
a seventieth of it. `benchmarks/disk/FullCoreWrites.java` writes 4 MB/s on one core and never rests. Its first runs, of three minutes, showed nothing, and we nearly
dropped the guess. One run each, of about ten minutes, on a shared machine:

| | Longest write | Rows/s | Most tables |
|---|---|---|---|
| As it was | 4.4 s in the fourth minute, 8.0 s in the eighth | 19,000 between the stops | 57 |
| No stop before 1,000 tables | 21 ms | 19,000 | 175, and growing |
| **That, and compaction at nice 10** | 19 ms | 18,700 | 74 |

Without a share of the core the tables only pile up, and every read looks at them all. Ordinary priority would halve the loop's speed for as long as a compaction lasts.
A write can still wait for a flush, if the disk falls 48 MB behind.

## Siblings wait in line behind clients

Netty takes a limited number of ready sockets a turn, in the order in which they became ready. In `TcpSiblingsTest` a heartbeat was read after all of 640 clients' requests.

| Option | Outcome |
|---|---|
| Siblings' sockets on a thread of their own | Not built: another wake-up for every message, on one core too. |
| Read them after every 2 ms of work | Built first. A full leader then reads its followers' submissions twice a turn, and the relay once. |
| **Read them when unread for 50 ms of work** | Chosen. It changes nothing until a crowd is that long. At first it looked only at the end of a turn, and the test failed when turns grew from 64 sockets to 512; it now looks between any two tasks. The runs below had the first form. |

`surge.json --node-cores 1` on a quiet 32-core machine, p99 of the surge:

| Machine | First run | Second | Third |
|---|---|---|---|
| One | Every 2 ms: 25 s | Never: 3.8 s | |
| Another | After 50 ms: 21 s | Never: 5.5 s | After 50 ms: 4.7 s |

We blamed the 2 ms for the 25 s, and that was a wrong guess, or at least an unproven one: the first run on a fresh virtual machine is the bad one. We suspect the first touch of its memory.
No leader changed during the surge in any run, so this scenario does not show that the reading is needed; only the test does. Without it, one domain did change leader, outside the measured phases.

## Failover

`own/failover.json --node-cores 1`, one run: four domains at 1,500 keystrokes/s. The timeouts were left as they were.

| The largest domain's leader | Delivered p99 of the next 15 s, ms | Longest wait, ms |
|---|---|---|
| Killed | 199 | 482 |
| Paused | 289 | 2,051 |
| Cut off | 312 | 746 |

The killed node's return cost more than its death: a p99 of 679 ms over 20 s, with no election. Neither that nor the 2 s after the pause, where no save waited over 0.8 s, was traced.
