# Rehearsing the second full runs

There was money for one more run of each large scenario, so we first went through what had spoilt [the earlier ones](full-typing-on-the-fleet.md).
Every figure is from a single run. The rehearsals cost 55 core-hours.

## Leaders that changed without a fault

The logs of all three nodes, merged by time, showed the same thing in each of the 13 domains: the old leader came back 20-160 ms after its successor had won.
It had been silent for about 0.3 s. Twice several leaders on one machine fell in the same 40 ms, so the machine had stood still. Five fell in the warm-up, on machines
whose nodes were all compiling. A warm leader under load was missed after 0.2 s.

| Option | For | Against |
|---|---|---|
| 0.75 s for every leader | Deletes `Patience` | A small domain's paused leader costs 0.8 s, not 0.25 |
| Heartbeats from another thread | Covers a stall of the loop | Not a frozen machine, and a stuck loop would lead for ever |
| **0.75 s for a leader with 32 peers or more** | Waits about as long as a change costs | One more rule. A killed leader is noticed 0.15-0.5 s later |

A successor with 199 peers has its loop full for three or four seconds, so replacing a leader after 0.3 s costs more than it can save. In the run of 50 domains below
no leader changed without a fault, although one JVM paused for 307 ms.

### The backfill's host

Its four changes in set-up had another cause, and came every 16 s. A profile of the 0.8 s before one showed 71 of 72 samples in `HistoryFeed.changed`.
Each new conversation has 150 members, so 150 feeds passed 12,288 unsent conversations in the same turn, and each doubled three hash tables. The new leader started empty and did the same.
The feeds now share a bound, which is 3,000 each for so many. Creating the 50,000 conversations then took 26 s with no change of leader; before, on a busier machine, 61 s with four.

## Where a killed leader's seconds go

A run focused on the incident's host, with `/metrics` read every 0.4 s:

| After the kill | |
|---|---|
| 0-0.5 s | Nobody knows. The kernel unmaps the heap before it closes the sockets, which took 0.7-0.8 s in the other runs. The election takes 15 ms. |
| 0.5-1.3 s | 199 connections are made. The first round takes 159 ms, on cold code. |
| 1.3-4 s | The loop is 99% busy. It still has 2,000 clients, and every peer sends its outbox and asks what it missed. Live packets wait 280-320 ms, rounds 115-170. |

We had suspected the submitter's retry after 2 s. Nothing showed it. The longest delivery took 2.0 s there, 1.9 s among 50 domains, and 1.9 s in `own/uneven.json`.

## What the rehearsals found

| Run | Seen | Cause | Change |
|---|---|---|---|
| Focused on the incident's host | Its keystrokes took 30 s and more | The shared pace fell from 31 MB/s to 50 KB/s on a link of 125 MB/s. The fewer its reports, the more easily two slow peers cut it | The pace was rewritten, and a crowd's keystrokes go unpaced |
| The same, with the pace pinned | 50-270 waits for credit a second | An equal share of 16 MiB is 82 KB, about what the incident sends each member in a round trip | `Windows` lends 24 MiB more to the peers that use theirs |
| The earlier backfill | 195,000 returning deltas took 11 s to be ordered | A round took 375 of them, from 250 conversations | 768 a round, and still 32 for one conversation. 50,000 then took 1.7 s, with the loop full |
| The earlier backfill | A fill's deltas waited 13 ms to be ordered | Rounds were spaced for 150 members, of whom none watched | They are spaced by watchers: 5 ms. The fill went from 2,550 to only about 2,900 deltas a second |
| A small backfill | Opens took 6.5 s | 3,000 TLS handshakes at once in each worker, which ran 1.2 s late | None. Give the openers more workers |
| 50 domains, 37 returning | Those who never left had a p99 of 4.8 s | See below | `Turns`, and a line for each kind of traffic |

The last was the first mass return on protocol 2. It caught up in 21 s, but live packets waited 150-600 ms on average in the leaders' queue, and up to 4.4 MB stood there.
`URGENT` packets shared a line with `LIVE` ones, on the loop and on the threads that check signatures. And a peer's turn was "4 KiB or one packet", so 37 peers
with packets of 48 KiB each took twelve times the share of one with keystrokes. That queue also counted as overload, so leaders asked for 700 ms of gathering.

We compared the changes on one machine, focused on two domains that stay while 37 return after 30 s. The machine was less busy for the last run, and other changes had landed, so it overstates the gain.

| | Caught up | `never_left` p50 | p99 |
|---|---|---|---|
| Before | 11.7 s | 337 ms | 1,830 ms |
| Live before urgent, and a deficit round robin | 13.6 s | 180 ms | 1,545 ms |
| And a peer that is just back counts as urgent for 5 s | 6.0 s | 103 ms | 793 ms |

The second row left the first three seconds as they were: a returning peer's wants and short outboxes are live packets too.

## The uneven federation

`own/uneven.json` gives domain 0 a sixth of the users, and takes it away. It ran focused on that domain, on 22 cores of a busy machine, at half its typing (5,500 keystrokes a second)
with phases of 15 s. Every promise held. The leader's loop was 69% busy and the p99 was 168 ms. After 15 s away the domain caught up in 20 s, with its loop at 91%. The full typing was not tried.
