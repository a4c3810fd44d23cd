# A follower commits by itself, and what a round costs

## The problem

Clients sit on followers, and a follower learnt of a commit last: the entry, its sync, the acknowledgement, the notice. On separate
machines each hop also waits for a core. And a round cost each node 400 µs or more, against a floor that we had put at 100.

## Counting first

Four domains at 1,100 keystrokes/s and 195 rounds/s, on a shared 32-core virtual machine; `perf stat` and `/proc/PID/task/*/schedstat`.

| Each second | Leader | Follower |
|---|---|---|
| System calls | 5,500 | 3,600 |
| Wake-ups of the loop | 1,200 | 690 |
| Wake-ups of the log writer | 760 | 750 |
| Milliseconds of the log writer | 40 | 39 |

The writer's four wake-ups a round looked like ours to remove. Only one is. The other three are inside `fdatasync`: the data, the inode (this
ext4 has no journal, and each write changes the file's time) and the disk's cache. `benchmarks/disk/sync-cost.c`, 4 KiB every 4 ms:

| Method | CPU, µs | Sleeps | p50, µs | p99, µs |
|---|---|---|---|---|
| Only the sleep | 39 | 1 | | |
| **`write`, `fdatasync`** | 235 | 4 | 476 | 1,352 |
| `O_DSYNC` | 246 | 4 | 484 | 1,706 |
| `O_DIRECT`, `O_DSYNC` | 233 | 4 | 475 | 886 |
| io_uring, the same flags | 156 | 2 | 576 | 6,117 |

"One synchronous write" is the same three requests. io_uring took longer, its CPU leaves out the kernel's worker that waits instead, and
containers often forbid it. So on this machine **the floor of a round is about 260 µs a node**: 200 for the sync, 40 to wake once, 20 to send.
The 100 had left out what a virtual machine pays to sleep and to wake.

## Options

1. *The leader announces the commit.* As before.
2. *Leader first.* It syncs, then sends the entry, which the follower commits once it has synced too. No notice, but two syncs in a row.
3. *Side by side.* The entry goes at once, and the notice goes when the leader's own sync ends. The follower commits when it has both.
4. *Leader first, and each loop syncs by itself.* One wake-up of the loop for each round.

`benchmarks/disk/LogRound.java`: the log alone, 200 entries/s of 2 KB, on loopback. The four ran at the same time, once. Times are from the proposal
until the entry is applied, in ms. The slow disk adds 2 ms to each sync.

| | CPU a round and node, µs | Leader p50 / p99 | Follower p50 / p99 | Slow disk: leader | Follower |
|---|---|---|---|---|---|
| 1 | 414 | 0.76 / 1.40 | 0.78 / 1.41 | 2.79 / 3.76 | 2.81 / 3.74 |
| 2 | 380 | 1.14 / 1.84 | 1.11 / 1.80 | 5.24 / 6.89 | 5.23 / 7.03 |
| **3** | 405 | 0.70 / 1.18 | 0.69 / 1.23 | 2.75 / 3.55 | 2.73 / 3.64 |
| 4 | 304 | 0.96 / 1.60 | 0.92 / 1.69 | 5.10 / 8.05 | 5.05 / 7.53 |

We had set out to build 2, and it lost: it saves 8% of the log's CPU and adds a sync to every commit, twice on a keystroke's path.
3 is never slower than 1 on like disks, and sends as many messages. A follower waits for one sync and one hop, instead of one and three.
On loopback that is only 0.1 ms; the gain on a real network, two hops, follows from the count and was not measured. Its one loss is that a follower
whose own disk is slow now hears of the commit with the next entry or heartbeat, and not at once.

4 comes within a fifth of the floor, and beside an equal domain it saved 5% of all CPU (900 against 947 ms/s). But a disk that stalls for 200 ms would silence
a leader and start an election, where today the other two disks carry on. The p99 comes first. 2 and 4 are patches in `benchmarks/disk/`.

Not built: letting the third disk sync only every 40 ms. By the counts it would save 7%, but a commit could no longer take the quicker of two followers.

## Why it is safe

A follower infers exactly what the leader would on its acknowledgement: two disks hold an entry of the present term. So an entry of an earlier term does not count,
the leader's word dies with its term, and an unproven follower waits for the notice. A follower may now show an entry before its leader knows of the commit, so a barrier
waits for the leader's last durable index.

Three bugs are planted. The log's simulation finds them at seeds 1, 213 and 3,814. The federation's missed all three in 1,500 seeds each: they need a
fault or a read within one disk write of a commit, and it does not aim there.

Two of our tests had assumed that the leader applies first, and now wait for it or accept any node.

## What is left

Of a three-node domain's samples at 1,450 keystrokes/s, the log writer has 16%, socket writes 8%, sleeping and waking the loop 6%, reads 2%, MicroRaft 1.4% and Netty's buffers 1%.
Copying and encoding entries is under 2%, so we left it. The way to a cheaper log is fewer rounds.
Merging timers was not built: a follower's 690 wake-ups are three a round and one for each client's keystroke, which leaves almost none to timers.
