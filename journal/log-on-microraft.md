# What MicroRaft does for the log, and what it does not

## The problem

A domain proposes an entry every 2-5 ms, from 1 KB to megabytes, on a node with one core and one loop.
MicroRaft 0.9 was chosen because it can be simulated. Its source shows where it does not fit that load:

| In the library | Consequence |
|---|---|
| One request in flight for each follower | An entry, and the commit notice, wait for the last entry's fsync |
| Batches and the log are bounded by count; the log is in the heap | Megabyte entries are unbounded, and a node away for minutes needs a snapshot |
| `flush` blocks its thread | The loop stops for every fsync |
| Every request is answered | A commit notice costs a second message |
| Exceptions from the state machine and handlers are logged and dropped | A node would skip an entry and go on |
| Timers are in whole seconds, and know nothing of the node's own pauses | Slow or spurious elections |

## Options

These were weighed by reading; only the last was built.

1. **Its public interface, with a fast clock and a filtering transport.** Fixes the timers and the extra
   answers, and nothing else.
2. **Our own Raft.** Probably no longer than the adapter, but the vote, matching and commit rules would then
   have had only our tests.
3. **The library as a pure state machine (chosen).** `RaftCore` calls it synchronously. It decides terms,
   roles, votes, matching and commits. Its timers are dropped, its clock moves only when we say that the
   leader's lease is over, and its one request a term is never answered, so it sends no more. Payloads pass
   through it in a carrier that is emptied at once. `Feed` sends from the disk log, and `Applier` applies
   from it, outside any library call.

The cost is a dependence on internal classes, so the version is pinned. After every call `RaftCore` checks
that the library's log ends where ours does, which turns a swallowed exception into a stop.

The four known safeguards are in `Member` (a higher term in a refusal), `RaftCore` (half the log at most),
`Feed` (going back, and lowering the match index) and `Standing` (lost disks).

## Fsync on the loop, or beside it

Three JVMs (`-Xmx1g`, serial collector, one processor reported) on the real sockets and disk, with a state
machine that only records latency. 20 s of warm-up, then two 8 s samples at 300 entries/s of 4 KB. The
machine had 32 virtual AMD EPYC cores and a load average of 30-90 from other work, so the tails are noisy.
The harness was a throwaway.

| | Leader p50 / p99, ms | Follower p50 / p99 | Leader µs CPU an entry | Follower |
|---|---|---|---|---|
| Worker thread, 1 domain | 0.97 / 2.9, 0.93 / 3.2 | 1.08 / 4.3, 1.08 / 3.9 | 642, 629 | 506, 463 |
| On the loop, 1 domain | 0.90 / 4.2, 0.80 / 3.5 | 1.07 / 7.3, 0.98 / 4.7 | 684, 429 | 375, 317 |
| Worker thread, 12 domains | 1.14 / 7.0, 0.98 / 4.8 | 1.31 / 8.8, 1.12 / 4.7 | 694, 533 | 423, 488 |
| On the loop, 12 domains | 1.16 / 7.4, 1.00 / 5.5 | 1.37 / 9.1, 1.28 / 7.0 | 587, 422 | 352, 331 |

On the loop saves 70-160 µs of a follower's CPU for each entry, but stops the loop for the whole sync, which
took 230-420 µs. A busy node has one loop, so it would lose more than it saves, its p99 was a little worse in
every pair, and a slow disk would silence heartbeats. The worker stays.

We guessed that `O_DIRECT` would make the sync cheaper. A C loop writing 4 KB every 2 ms, in µs of CPU over two
runs: `fdatasync` 133 and 111; `O_DSYNC` 200 and 144; `O_DIRECT` 172 and 140; the sleep alone 30. It was
dropped. The cost is per entry and hardly depends on size, so the way to save CPU is fewer, larger rounds.

Not tried: letting a follower commit by itself once it knows that the leader has synced. It saves one hop,
about 0.15 ms here, and barriers would have to wait for uncommitted entries.

## Failover

A closed connection or a resignation starts an election in 10 ms. Silence takes 750 ms. One follower gets
a 100 ms head start, and a node whose own timer fired late reads its sockets first. Eight tries each, under
load, from the signal to a new leader with its first entry applied, at a load average of 77-101:

| | Median | Range |
|---|---|---|
| SIGKILL | 118 ms | 102-242 |
| SIGSTOP | 763 ms | 754-866 |

## Barriers

With three nodes the leader and any follower are a majority. If both are in one term after a barrier was
asked for, no later leader had been elected. So a follower's request and the leader's answer are enough, and
the leader needs no round of heartbeats.
