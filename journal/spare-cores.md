# Spare cores for the largest domain

Single runs on the virtual machines of [0.1.0's runs](first-release-on-separate-machines.md).

## The problem

The full `federation.json` had never run. We rehearsed with 50 domains at the target's load for each, and gave domain 0 its
18,800 edits/s on four-core nodes. Its leader's loop was 93% busy, and its typists waited 30 s and more. With 12 peers the same load had left it a third busy.

The profile was flat. No method had more than 7%, and the commonest sample was a cache miss in a hash map.

| Share of the leader's loop | Rehearsal, 49 peers | Full run, 199 peers, after the changes |
|---|---|---|
| Opening frames and taking pushes | 19% | 29% |
| Applying the log | 19% | 27% |
| Writing books on their timer | 8% | 6% |
| Checking and taking submissions | 8% | 5% |
| Proposing rounds | 6% | 5% |
| Signing and sealing pushes | 6% | 6% |
| Answering pulls, and sending backlogs | 1% | 3% |
| The rest: mostly sockets, TLS and the collector's barriers | 33% | 19% |

## Options

| Option | Outcome |
|---|---|
| G1 or the parallel collector; the full optimising compiler | About 4% each, between equal domains on one machine. Larger gains appeared at 11,000 edits/s, but one of that run's three machines lost half its time to its host. |
| A heap of 3 GiB | Young collections took a twentieth as much time as the loop, instead of over a quarter. Used. It is a quarter again once the leader is behind. |
| **The relay's socket on another thread** | That thread uses 0.11-0.15 of a core. Chosen. |
| The siblings' sockets too | Not built. After a pause, an election timer could fire before the other thread had handed over the heartbeats. |
| Checking a round's signatures in parallel, and waiting | Not built: a thread that loses its processor would stop the loop. |
| **Checking ahead, without waiting** (`Lookahead`) | The other thread only fills the cache of good roots. The loop's own checks fell from 13% to 3.5% on a follower, and those of submissions from 6% to 1.4%. Waking it costs 1.5%. Chosen. |
| **Keeping a written book's last four hashes** | A typist's base is a key or two old, so after each write a node read and decoded the block: about 3% of a follower's loop. Chosen. A host that is behind still reads. |
| Joining and compressing blocks on another thread | Built later: see [the cost of an edit](cost-of-an-edit.md). Entries that arrive meanwhile would make a second, tiny block. |
| Opening, parsing and sealing frames on the relay's thread | Not built; worth about 20%, and the next thing to do. `Seals`, `Links` and the keyring's checks would have to move together. |

## It was not enough

With these changes a rehearsal with 199 peers held, with the leader's loop 68% busy once its clients had left. We took that for a
margin, and were wrong. There a followed keystroke had one signature and a conversation two members. In the full run the loop was 97% busy from the warm-up on.
We cannot say how much of the difference is those larger segments, and how much a slower machine.

It did not level off: the longest wait grew as fast as time passed. No other loop was over 72%. We think that dropped pushes
left holes, whose pulls are paced by a delay that the leader itself was causing. We did not count the drops, nor confirm that the waiting typists were domain 0's.

At half the typing that loop is 63% busy, so much of its cost follows frames and not edits.

## Stalls with room in the heap

In the first rehearsal 20 of 150 nodes had allocation stalls, of up to 0.9 s, and 2 s in the largest domain. Those that we read came when the
load jumped, at the warm-up or a return. With as much heap at the start as at most, the collector lets garbage fill three quarters of it, and then starts too late.
That may be the unexplained stall of [largest-domain.md](largest-domain.md). With the soft limit at two thirds to four fifths of the heap, no loop of 600 stalled for memory in the whole run.
