# The third disk, and what fewer rounds would save

## The problem

The goal was twice 235 actions per CPU-second on `everyday.json`, with the p99 no worse. We had 255, and no account of the cost that summed to the whole.

## Counting first

Each thread's time came from the kernel's scheduler. Twelve domains of like load ran together on 22 cores, each with its own options, so rows compare within a run.
A figure is milliseconds of CPU a second for a domain's three nodes. Domains with equal options differed by 1-10%.

| Part | Both followers sync every round | The third disk waits |
|---|---|---|
| The two followers' loops | 467, 491 | 451, 452 |
| The leader's loop | 352, 356 | 361, 372 |
| Log writers | 127, 129 | 93, 95 |
| Compilers | 46, 53 | 44, 54 |
| Collectors and other threads | 56, 58 | 48, 58 |
| Encoding, and the store | 47 | 45 |
| **In all** | 1,104, 1,125 | **1,055, 1,064** |
| Wake-ups a second | 5,500 | 4,700 |

The loops are three quarters of it, and over four fifths of their time is in user code. We had expected the disk, the compiler or the collector to hide a large term. None does.

## The change that was kept

A commit needs one follower's disk. So the leader sends a new entry to the follower that is furthest ahead, and to the other once it is committed, or after 3 ms if it is not.
That follower applies committed entries at once, and syncs them at the next heartbeat. It still acknowledges only what is on its disk. A round takes four messages instead of six.
The cost is that a commit no longer takes the quicker of two disks at once: its mean went from 1.4 to 1.5-1.6 ms.

## Every option, each alone on top of that

| Option | Rounds/s | CPU, ms/s | Against 1,060 |
|---|---|---|---|
| Rounds of at least 10 ms | 100 | 907 | -14% |
| Of at least 20 ms | 50 | 786 | -26% |
| The leader takes the clients | 193 | 928 | -12% |
| The leader checks every watched segment, so that followers need not | 194 | 1,012 | -5% |
| Idle clients' heartbeats every 10 s | 193 | 1,006 | -5% |
| Copies written after 15 s, not 5 | 194 | 1,035 | -2% |
| G1 | 193 | 972 | -8%, with pauses of 17 ms |
| The first, fourth, fifth and sixth together | 100 | 872 | -18% |
| Huge pages for the heap, or for everything (another run) | 193 | 1,086, 1,035 against 1,093 | -1%, -5% |
| Early packets wait for a later round (another run) | 114 | 961 against 1,098 | -12% |

The last keeps a running p99 of the relay's delay. A packet that came quicker than that can wait for the difference without lengthening the tail.

**Even 50 rounds a second save only a quarter.** So the fixed cost of a round, which we had taken for most of the total, is about a third of it, and no length of round gives twice.

## Whole runs

`everyday.json` with a phase of 30 s, one seed, on a quiet 32-core machine. One run a line, in turns; the machine's host kept the first waiting.

| Build | p50, p99, p99.9, ms | Actions per CPU-second |
|---|---|---|
| Both followers sync | 88.6, 105.1, 110.7 | 247 |
| **The third disk waits** | 89.0, 105.6, 111.4 | 261 |
| And the leader takes the clients | 88.5, 105.6, 119.9 | 302 |
| And early packets wait | 91.4, 107.9, 112.6 | 288 |
| The same, with 2 ms less slack | 90.1, 106.0, 111.3 | 279 |
| With 1 ms less, submissions signed sooner, and the leader checking | 89.6, 105.4, 110.0 | 288 |

Neither of the two larger gains is in the product. They were measured too late to pass the checks with faults, and they are the next things to take up.
A leader with all the clients also makes its failure move every client, which is [why it has none](leader-without-clients.md), and its node went from 0.42 to 0.68 of a core.

A client's node that sends to the relay itself was not built or measured.

[round-switches.patch](../benchmarks/variants/round-switches.patch) has the options, and [early-packets-wait.patch](../benchmarks/variants/early-packets-wait.patch) the waiting.

## Where every commit is late

Between borrowed machines a commit took 8 ms, so the wait never saved a sync, and cost the second follower's viewers 3 ms at each of a keystroke's two commits.
After two late commits in a row, the next 32 entries now go to both followers at once. With hops of 3 ms in the simulation, over 90 of 100 entries are applied on both within 5 ms, where none was. It was not timed by itself on real machines.
