# The largest domain's ordering thread

## The problem

In the full run of `federation.json`, domain 0's leader took 20,000 versions and 19,000 frames a second. Its loop was
87 to 100% busy, which is 45 µs a version against a floor near 5. It asked its typists to gather, and that set the
federation's p99. The goal was a loop under 45%, so that four cores would carry twice the typing. **We reached 53%, and
twice the typing still falls behind.**

## Method

`federation.json` with `--focus 0 --phases 1 --max-history 0 --read-copies 0.001`, on virtual AMD EPYC machines with TLS
and the shipped JVM options. The focused leader showed the full run's load: 86% and 48 µs a version. A sampling profiler that also sees native
code and the kernel ran in every real node. Each row below is one run, and every run that began typing kept every promise.

Time per version cannot show a small change. The election picks the machine, and the same code took 19 to 28 µs a version on
followers. A busy leader also makes fewer rounds, so its share is not proportional to its cost. We therefore judged each
change by its share of the leader's profile.

## What each change gains

| Change | Share of the loop before | After |
|---|---|---|
| The relay's thread seals, opens and decodes frames (`RelayPort.Draft`), and a signer keeps its last verdict | 12% | 0. That thread went from 14 to 19% of a core. |
| A spare core judges a segment's keys and encodes its command (`ReceivedSegment.prepared`) | 6.7% | About 2% |
| The ledger tells the submitter which deltas were saved, instead of both decoding the segment | 1.3% | 0.5% |
| Recent changes are kept encoded, and joined from their bytes | 4.7 µs an entry sent | 2.6 µs, on another machine |
| A copy is written after 10 s instead of 5, and a larger heap holds more of them | 6.4% | 4.2% |
| A busy conversation keeps each member's feed, interest and unsent entry (`Recipient`) | 3.7% | 2.5% |
| Copies are written 32 to a batch | 2.9% | 2.9%: no gain that we could see |

The first two only move work to other threads, so they save one core little. A verdict on keys stands for one second, so a root that the
operator removes may count that much longer for packets that had already arrived. The longer wait to write means that a
restarted node applies up to five more seconds of its log.

On four-core machines, with 40 cores of stand-ins that were 85% busy and spoilt every latency:

| Code | Leader's machine | Loop | µs a version | `delivered` p50, p99 |
|---|---|---|---|---|
| Before (`cc17dd5`) | B | 86% | 48 | 196, 1,926 ms |
| The same under generational Shenandoah | C | 77% | 41 | 201, 1,531 |
| Sealing moved | C | 63% | 34 | 155, 492 |
| All but the longer wait and `Recipient` | A | 80% | 43 | 177, 1,196 |
| The same with the full C2 | B | 69% | 37 | 187, 1,353 |
| With the longer wait, and a pace that clears bulk; the experiments below ran meanwhile | A | 73% | 39 | 163, 2,615 |

## Wrong guesses

A look-up in a small map costs the leader 0.5 µs, so nearly every pointer is a miss. We guessed at two causes outside the
code, and tried both inside one run, so that the machine stayed the same. Figures are the loop's share of a core.

| Guess | Trial | Leader | Followers |
|---|---|---|---|
| The loop loses its caches by moving between cores, 60 to 240 times a second | Five seconds free, five with a core to itself, by turns | 71% free, 74% pinned | 32% and 33% |
| Address translation, since ZGC's heap has small pages | The whole heap collapsed into huge pages after a minute | 73% before, 72% after | 33% and 32% |

Neither matters. Shenandoah and the full C2 showed nothing outside the spread between machines, and Shenandoah's followers
were the slowest that we saw, at 33 µs.

Sharing verdicts between followers is not needed with spare cores: the leader's flag in the log already leaves them under ten checks a
second. On one core each follower still makes its own, 2,700 a second at 0.4 of the typing.

## What a domain carries

Each node was pinned to its cores on a machine of eight, with 4 GiB a core. So the network's tunnel ran on other cores,
which flatters a small machine. Stand-ins had 56 cores. The warm-up and the phase took 40 s each. The code is `e018e92`, or `3162bb8` where marked *.

| Cores | `--typists` | Versions/s | p50 | p99 | Leader's loop | Followers' loops | Leader's cores | Stand-ins' machines |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2 | 3,800 | 95 ms | **112** | 26% | 27-29% | 0.43 | 28-40% |
| 1 | 0.4* | 7,500 | 101 | **121** | 42% | 48% | 0.60 | 40-61% |
| 4 | 0.8* | 15,200 | 110 | 169 | 51% | 30-35% | 1.59 | 61-80% |
| 4 | 1 | 18,600 | 115 | 397 | 53% | 37-38% | 1.71 | 64-85% |
| 4 | 2* | 24,100 of 38,000 | 1,080 | 37,253 | 98% | 53-55% | 3.10 | 70-89% |

A first run at 2 ended in set-up, because four workers ran out of files. Two and eight cores were not measured, nor one core above 0.4.

At 1, the leader's own stages are short, in ms:

| Stage | Mean | p99 |
|---|---|---|
| `wait_in_packet_queue` | 1.4 | 14 |
| `wait_to_be_ordered` | 4.0 | 13 |
| `wait_for_round` | 3.7 | 13 |
| `commit_and_apply` | 4.3 | 10 |
| of which `apply_round` | 0.9 | 3 |

They do not explain 397 ms. Clients gathered 1.2% of the keystrokes, and we suspect the larger stand-ins, each of which does
everything on one thread of a nearly full machine. The report has no meters of theirs, so that is not shown. Only a full run can settle it.

At 2 a version cost more, not less: 41 µs. The collector ran 69% of the time in a heap of 1.9 GB, where 6 were allowed. Bulk
waited 9 s on average, so it was read back from the store, and the leader still had 2,200 clients. We have no profile of that phase.

## The profile beside the floor

The leader at full typing, in cores:

| Work | Floor | Measured |
|---|---|---|
| 9,800 signature checks, with parsing, on spare cores | 0.34 to 0.48 | 0.63 |
| Sealing and the relay's socket, on its thread | Not counted | 0.19 |
| Applying 18,600 versions | 0.06 | 0.11 |
| Proposing 118 rounds | 0.01 | 0.02 |
| The rest of the loop | 0.02 | 0.40 |

| Part of the loop | Share |
|---|---|
| Applying rounds, of which looking up copies is a seventh | 19% |
| Sleeping, waking and handing work to other threads, 2,400 turns a second | 14% |
| Signing heads and telling feeds | 10% |
| Taking followed segments | 8% |
| Acknowledgements, credit and loss, for 14,000 frames received | 7% |
| Taking submissions and lining them up | 7% |
| Cutting gathered history | 6% |
| Commands from siblings | 5% |
| Writing copies | 3% |

No method has over 6%. The largest are waking a worker, waiting for sockets, and `ConversationCache.get`.

## What several logs would give

This is an estimate from the profile. Hosted conversations stay in the first log, and they are a quarter of the loop. What could move
to other leaders is taking followed segments, the outbox's commands and sending, their part of each round, and half of the frames and wake-ups:
about 27%. Every node would still apply everything.

| Design | First leader's loop, from 53% | Capacity |
|---|---|---|
| Three logs, one led by each node | 43% | 1.2 times |
| The first leader leads only hosted conversations | 39% | 1.4 times |
| The same, and each log has a thread of its own | 30% | 1.8 times |

The followers' loops would rise from 37% by what the leader sheds, each peer would need a link to each log, and
[rounds would multiply](raft-groups.md). Giving the links and feeds a thread of their own would move about a third of the loop,
with no change of protocol or of stored data. It is the next thing to try. It needs feeds that read history without the ledger.

## Not built

| Option | Why |
|---|---|
| Dense numbers for conversations | A peer names them by string, so the first look-up stays. It is the cold one. |
| Spare cores fed straight from the relay's thread | It would save about 6%, but acknowledgements would wait behind signature checks, and the pace reads that as a queue on the link. |
| Joining gathered history on another thread | 2 to 4%. |
| Counting the outbox's shares only when it is nearly full | 1 to 2%. |
| What is on its way into the log kept in the copy | 2%, and a recovery has several sources for one copy. |
