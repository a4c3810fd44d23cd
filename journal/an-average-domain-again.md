# An average domain again

## The problem

A keystroke should cost `federation.json` 3 ms of CPU, and the aim is 1.8. After [checking once](checking-once.md) we looked again for a cause that could be removed without delaying a watched edit.

## Where it goes

e01ea9f2 with `own/average-domain.json --focus 0 --node-cores 1`, after 60 s of warm-up: one run, and 20 s of async-profiler on three nodes. The machine's other cores were busy. `delivered` had a p99 of 110 ms.
The nodes took 0.80 of a core for 254 keystrokes a second, which is **3.15 ms** each, the profiler included.

| Cause | ms | The first model, before checking once |
|---|---|---|
| Signature checks: 6.0 a keystroke, of which 5.1 are at the followers | 0.56 | 1.00, for 11.4 |
| Applying commands, and showing them | 0.40 | 0.49 |
| The log: its thread and its protocol. 141 rounds a second | 0.29 | 0.34 |
| Writing and reading sockets, of all three kinds | 0.24 | With the frames |
| Sleeping and waking: 1,450 turns a second at the leader, and 540-630 at a follower | 0.23 | 0.46, with dispatch |
| Peers' frames and packets, and signing | 0.33 | 0.37, with submitting |
| Joining and writing copies | 0.10 | 0.22 |
| The compiler; the collector | 0.23; 0.11 | 0.31; 0.25 |
| Watching for a slow machine, and for uneven clients | 0.06 | |
| The rest: clients' frames, dispatch, timers | 0.60 | |

The rows were grouped by hand from a tree of stacks, so the smaller ones are rough. Outside signatures and sockets no method of ours has 2%.

## Options

| Option | Verdict |
|---|---|
| Fewer checks | A watching domain needs the host's and the author's signature of each keystroke, and makes about those two. [Tags and tables](tags-and-tables.md) were built, and lost. |
| Fewer turns or rounds | [Each 1% costs most of a millisecond of p99](checking-once.md#waking-less). |
| Gathering unwatched history for 10 s, so that nothing is left to join | Not built. Taking, joining and writing it are about 7% together, and inboxes would be as much later. |
| Fewer frames | A keystroke has 3.3 live ones at a domain's leader, and their copies. Opening them all is 2%. |
| Cheaper watching for a slow machine | 1%, most of it opening a file 20 times a second. Not done. |

**So nothing was removed, and the goal is missed.** The floor of 0.9 ms had counted on tags. With signatures and a hundred rounds a second it is [about 1.3](checking-once.md#measuring-it), and an average domain is at 2.4 times that.

## Where the federation's goals stand

| Load | Goal | Last measured | Its floor, and what stands in the way |
|---|---|---|---|
| `federation.json`, each group's p99, and those who never left | 150; 200 ms | **Missed** [at full size](full-size-third-series.md#the-whole-federation): 0.4-2.1 s; 36 s. An average domain alone had 110 ms. | 95, for the relay. At [the baseline](full-size-baseline.md#the-federations-peak), machines that lost their cores. |
| Its CPU a keystroke | 3 ms | **Missed:** 4.7 at full size, and 3.15 for an average domain, without TLS or the incident | About 1.3: see above |
| `backfill.json`, catching up | 150 s | **Met:** 92 s | [About 60](what-bounds-a-backfill.md#the-limit), within the link's budget |
| Its live typists; returning ones | 150 ms; 1 s | **Missed:** 364 ms; 3.0 s | The host's one loop needs [3 s for the held deltas](what-bounds-a-backfill.md#the-first-four-seconds). After that, 151 ms. |
| An open in it | 1 s | **Missed:** 1.1 s, before [the last change](what-bounds-a-backfill.md#an-open) | About 0.3 s, for a handshake and a want. It meets the same full loop. |
| `hot.json`; with pages | 135; 150 ms | [125; 129](checking-once.md#the-crowd-as-it-is), with two real domains, and not run again | |
| `hot.json` at four times the rate | 150 ms | **Met in one run of three:** 148-177 | [A one-core host that is three quarters full](a-crowds-signatures.md#what-stands-in-the-way) |
| `stale.json` | No slower than 0.5.0, and 150 ms | **Not shown.** Its one run caught up in 5 s, with live typists at 440-500 ms, on a machine with three times more work than cores. 0.5.0 was not run beside it. | |
| `own/stale-400k.json` | The same | Not run | |
