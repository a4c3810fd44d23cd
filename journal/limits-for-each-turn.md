# Limits for each turn starve a full loop

## The problem

In `surge.json` 10,000 clients connect at once to four domains. They took 5 s at the median to open, and up to 17 or 28 s.
18,000 attempts timed out and were redone, and a write to a client waited 260 ms on average, though the line promises 200 at most.

We suspected the cost of TLS. But the loop's `loop_turn` stage showed about 100 turns a second, of up to 70 ms, and nearly everything between a
client and its node had a limit *for each turn*, chosen when turns took a millisecond: 64 sockets read, 48 written, 64 heartbeats, 0.8 ms of chores.
A connection needs about five reads, and each waited for hundreds of other sockets at 64 a turn.

## What changed

Six virtual machines of eight cores, with TLS: one for each domain, and two for the relay and the clients. Each node took itself for a one-core machine, but was not pinned.
**One run a line, each with the changes above it.** The links and the ledger changed too from the third line on, and the p99 of one build varies by seconds, so trust the counts and the opens most.

| Change | Timed out | Left as overdue | Open: p50 and longest, s | Leader's wait for a write, mean ms | `steady` and `flood` p99, s |
|---|---|---|---|---|---|
| Before | 18,212 | 2,972 | 5.1, 17.3 | 259 | 6.7, 12.1 |
| 512 sockets a turn; the line of writes moves by the clock; a client stays with a node that has begun to answer | 1,383 | 3,991 | 2.8, 9.0 | 88 | 7.8, 8.9 |
| Late heartbeats go 512 a turn; a client adds `gather_ms` to a node's promises | 1,522 | 108 | 2.7, 6.3 | 55 | 4.4, 6.0 |
| A client's first node gets 3 s; chores that waited get a longer slice | 0 | 262 | 2.5, 4.8 | 51 | 6.6, 8.6 |
| Each welcome is a chore; a chore keeps its turn for a few steps; a cheaper ledger | 0 | 7 | 2.0, 3.1 | 46 | 1.9, 3.5 |

The goals are 1 and 3 s, so both were still missed. From the eleventh second on, each second's p99 is 0.8-1.1 s. The clients' own threads are up to 0.9 s late
in the first seconds, so part of the opens' 2 s is the load tool's.

## A follower with 11,000 clients is killed

`own/large-domain.json` with `--focus 0 --node-cores 1`, TLS, and a kill after 20 s. Its three cores are 76-97% full before the kill.

We guessed that the kernel's queue overflowed, because the longest wait, 15 s, is TCP's 1 + 2 + 4 + 8. `nstat` showed no overflow at all.
Timing the chores showed a wait of 1.8 s in their queue, for 2.5 s of work in all. Chores took turns *step by step*, so a load of five steps waited five times.

| Change, one run each | p99 before the kill, ms | Longest wait, s | The leader's `submit_to_saved`, mean s |
|---|---|---|---|
| The fourth line above | 704 | 15.5 | 5.1 |
| Each welcome is a chore, and other work on the links | 125 | 14.0 | 3.8 |
| The same, but the leader counts as a follower in `Balance` | 152 | 17.0 | 1.5 |
| A chore keeps its turn for 32 steps or 3 ms; a cheaper ledger | 113 | 9.9 | 1.3 |
| Urgent chores may have two thirds of a full loop, not a third; other work on the links | 135 | 7.0 | 0.2 |

The goal of 5 s is missed. A client costs about 0.45 ms for its handshake and as much again to resume, by earlier measurements and the chores' timing,
so 11,000 are about ten CPU-seconds, on two cores that have a fifth to spare. A standing second socket would remove much of that, and was not built.

**The leader taking clients again lost.** Being the busiest node, it took only 2,200 of 22,000, so the victim still had 9,800, and the p99 before the kill was worse. `Balance` is unchanged.

## What went wrong on the way

- The line first made up for a long turn at 25 µs a write. On machines where a write takes that long, each turn's writes earned the next turn as many.
  In the peers' many-documents workload at 7,000 keys/s the p50 was 258 ms; at 75 µs a write it was 196 on the same machine.
- Longer slices were first given to any urgent chore. A dozen long listings then lengthened every turn, and other users' p99 in `OverloadBenchmark` was 718 ms.
  Only a queue of 64 or more gets them now, and it was 123. Both runs were on a busy machine.
- Trying a second node while keeping the first was not built. It doubles the handshakes just when they are the scarce thing.
