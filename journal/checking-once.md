# What following costs, and checking once

## The problem

A keystroke cost `federation.json` 4.32 ms of CPU, against a goal of 3 and an aim of 1.8. Twelve domains of three nodes follow each one. Its nodes made 12.0 signature checks for each.

## Measuring it

    lattice bench scenarios/own/average-domain.json --focus 0,1 --node-cores 1 --read-copies 0.01

That is two real domains on 14 cores, and a keystroke is twelve versions. Stacks came from async-profiler, which also sees the kernel and the JVM's own threads, and were grouped by cause.

- **The scenario's 25 s of warm-up measure the compiler.** It was half of all CPU for the first 20 s of load, a fifth in the phase, and still 7-10% after 100 s. A node compiles 23,000 times, mostly methods that it had not compiled at that tier before, so we found no loop to break.
- **Two builds fit in one run.** Give one domain an `upgrade` fault in a last, short phase, and name the other build in `--upgrade-from`. Add `--trace-one-in 0` and no profiler, since that domain gets neither. Our first pair had both, and showed 3.43 ms against 3.41.
- A run on cores that other work shared fell seconds behind, and said nothing.

| Cause | Before, ms | After, ms | Floor (estimated) |
|---|---|---|---|
| Checks before showing | 0.47 | 0.43 | 0.35 |
| Checks before joining, with their decoding | 0.22 | 0.08 | 0.05 |
| The host's checks; signing | 0.09; 0.05 | 0.09; 0.06 | 0.07; 0.04 |
| Inbox news | 0.09 | 0.04 | 0.01 |
| Applying commands; showing | 0.35; 0.09 | 0.30; 0.08 | 0.15 together |
| Writing copies | 0.21 | 0.18 | 0.05 |
| Peers' frames and packets, both ways | 0.35 | 0.35 | 0.05 |
| Clients' frames | 0.19 | 0.17 | 0.14 |
| Rounds: the log, its disk, and writes to siblings and the relay | 0.37 | 0.42 | 0.30 |
| Waking, reading and dispatching | 0.59 | 0.60 | 0.10 |
| Timers and other threads | 0.10 | 0.07 | |
| **All but the JVM's threads** | **3.16** | **2.86** | **1.3** |
| Collector; compiler | 0.25; 0.87 | 0.09; 0.28 | |

The columns are separate runs. The second had warmed up for a minute longer, and had 136 rounds a second where the first had 103. So only the rows about checks and news show the change.
The floor takes 70 µs for a check, which is what Corretto needs on this machine, and the 260 µs of [a round](a-followers-own-commit.md) a hundred times a second. It is higher than the 0.9 ms that we had counted with tags and a quicker processor.

## What was changed

| Change | What it gains |
|---|---|
| One node writes each copy half a second before its siblings. It checks the block's last signatures, and tells them. | Two thirds of the checks before joining |
| The leader remembers the roots that it signs. If all of a segment's authors are its own, it logs that they hold. | One of the two checks at the writer's domain. |
| A node that shows a crowd tells its siblings every 32 versions. | In the incident a block has some 250 last signatures, and fills four times a second. A leader without readers made all those checks in one step: about 16 ms, by arithmetic. Counted only in the simulation. |
| News looks for mentions only where the outline has some. | It had decoded every segment on every node: 0.05 ms. |
| The checks before joining run on the thread that joins, and copies are written at most every 150 ms, not 50. | Not timed alone |

Together, for two domains of one run with 70 s of warm-up. One had 490a076e, and the other that without these changes. It is a single run, and equal domains differ by about 3%.

| For a keystroke | Before | After |
|---|---|---|
| CPU, with the JVM's threads | 3.29 ms | **2.92 ms** |
| Checks: the followers; the leader | 3.5, 3.6; 1.6 | 2.4, 2.7; 0.9 |

**That is 11%, and the full size has not been run again.** In proportion it would take 3.8 ms, so the goal of 3 is probably still missed, and the aim of 1.8 surely.

## Options that lost

| Option | Why |
|---|---|
| Logging the word on a join | A note does as well, and adds no format. If it is lost, the node checks for itself. |
| Logging `checked` more often, for crowds | It names no hash, and lets later versions be shown unchecked. The note only allows a join. |
| The leader checks all that is watched | About half a check fewer, by our count, for four more on the fullest loop. At full size one-core leaders used up to 0.78 of their core. |
| Storing unchecked segments apart, and checking none | About 40% more bytes for good, by arithmetic. |
| Gathering unwatched history until a burst ends | Not built. It would leave nothing to join, but a restored host could get back less. |
| [Tags, and tables for each key](tags-and-tables.md) | |

We had expected that history which nobody reads was parsed and applied on three nodes. It was already stored as bytes, but for the news. A command costs a node about 14 µs, nearly all in first reads of objects.

## Waking less

A leader wakes 1,400 times a second, and a follower 600. So switches took turns every 3 s within a run. Each figure is the median of seven to nine periods, without the JVM's threads, and single periods differ by 10%.

| The leader's turns are apart by | The domain, ms a second | Its leader | `delivered` p50, p99 of the median second |
|---|---|---|---|
| Up to 1 ms, as shipped | 685 | 311 | 97, 115 |
| 2 ms, but not while a round commits | 657 | 270 | 101, 118 |
| 2 ms | 630 | 248 | 101, 121 |
| 3 ms, and 1 while a round commits | 620 | 254 | 103, 123 |

**Each 1% of CPU costs most of a millisecond of p99,** which is the main goal, so none was kept. We had expected the second row to cost nothing. In another run, reading the relay's socket only every 2, 4 or 7 ms took the leader from 300 to 278, 267 and 250. Its delay was not timed.

## The crowd as it is

`hot.json --focus 0,3 --node-cores 1 --phases 1 --max-seconds 25` on 1886db30, one run each. The host and one follower were real, so many `delivered` samples crossed the relay only once, and `saved` is the stricter figure.

| p99, ms | `delivered` | `saved` | Goal | The leaders' cores: host, follower |
|---|---|---|---|---|
| Plain | 118 | 125 | 135 | 0.62, 0.46 |
| `--like-browsers` | 120 | 129 | 150 | 0.57, 0.45 |

All 30 domains were not run.

## A crowd at four times the rate

`hot.json` with 90 editors at 8,000 actions a second, `--focus 0,3 --node-cores 1`, one run each. The load tool lagged in both, and the host stole two to three cores of 14.

| | Deltas/s | The host's leader, cores | A follower's | `delivered` p50, p99 |
|---|---|---|---|---|
| 490a076e | 3,060 | 0.79 | 0.49 | 166, 358 |
| A busy domain signs one conversation's keystrokes at most every 10 ms | 4,030 | 0.88 | 0.54 | 132, 251 |

**Both miss 150 ms.** The host's one core is full, with 2,200-2,800 checks a second, and clients gather. The second was [later rebuilt to go by rate](a-crowds-signatures.md).
In the simulation it made 28 signatures of 80. Here the host still checked 0.7 for each delta, as before, so the better times are not shown to be its doing. Most authors were stand-ins, which seem not to have counted as busy.

## What stands in the way

No cause is over a fifth. Signatures at their least are 0.5 ms and a hundred rounds a second 0.3, and the rest is spread over thousands of methods that each run for microseconds between sleeps.
What we found that could save more costs delay, or needs [cryptography of our own](tags-and-tables.md#tables). The full run also pays for TLS, 199 peers, and the incident's 580,000 deliveries a second.
