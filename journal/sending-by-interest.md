# Sending by interest

## The problem

Every edit was rushed, twice, to every member domain. In `federation.json` 60% of those went to a domain where nobody had
the conversation open. `everyday.json` put 11.5 kB through the relay for each keystroke.

## Options

| Option | Why not, or why |
|---|---|
| Send nothing until someone opens the conversation | A member must hold its own copy while the host is down, and inboxes would go stale. |
| Exact sets of open conversations, acknowledged and logged | A second thing to keep consistent through failovers, for what is only a hint. |
| **Hashes that expire, and gathering for the unwatched** | Chosen. A wrong hint costs time or bytes, and never access or history. |

The first change after a quiet time, and any change of participants, still leaves at once. So an invitation or a reply shows in an inbox
without delay, and only the rest of a burst is gathered. A domain that starts to watch sends an urgent want, and is current one round trip later.

## What it gains by itself, and the gathering times

`everyday.json` for 40 s, seed 921, nine nodes on each of four 8-core virtual machines, one run each, at 299766b with one line changed:

| Unwatched changes | Relay bytes a keystroke | Frames | Actions per CPU-second | p50, p99 ms |
|---|---|---|---|---|
| Sent at once, twice (interest off) | 11,880 | 1,516,000 | 204 | 100, 124 |
| Gathered for 0.5 s | 6,440 | 931,000 | 211 | 99, 123 |
| **For 2 s** | 5,780 | 881,000 | 212 | 105, 137 |
| For 8 s | 5,500 | 862,000 | 211 | 101, 131 |

The p99s are within these machines' noise: the 2 s setting gave 144 on the scenario's own seed, and on one quiet machine it equalled the old design's.

Interest halves the bytes. Past 2 s there is little left to gain, since what remains is watched. We kept 2 s, and it stretches under [pressure](credit-and-pressure.md).

**We expected it to halve the CPU too, and it saves 4%.** At this load a node's cost is its 190 rounds a second, about 1.7 ms each on a follower with its log's write,
and there is always some watched change to start the next. Interest pays where frames are the cost: with the focus on the largest domain
the leader takes 3,800 frames a second instead of 14,800, and keeps up where it fell behind. That figure is for the whole new protocol.

## Its worst case

In `arrivals.json` readers open conversations that their domain did not watch. Two runs at 299766b, on six machines:

| | Measured | Goal |
|---|---|---|
| Each wave's own p99 | 187-258 ms, and once 355 | 250 |
| From opening to current, p50 and p99 | 160-230 and 310-610 ms | |
| Other readers' p99 during a wave | 167-288 ms | 150 |
| The crowd of 2,000 is in | 2.8 and 3.7 s | 1 s |

We guessed that the waves' wants used up the link's credit. The counters showed no wait for credit, and no stage of a leader with a p99 over 30 ms
but bulk. The other readers' rise is unexplained. The crowd's time follows the number of load machines, so part of it is the tool's.
