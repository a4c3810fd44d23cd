# Standby sockets, and resuming the idle last

## The problem

A domain of 22,000 clients has 11,000 on each follower. When one dies, no keystroke should wait over 5 s, and over 2 s when the leader does.
On one-core nodes the waits were 7 to 95 s. The longest wait is set by a reader who has been idle for a minute and whose conversation wakes just then.
No ordering among clients can help that reader, because only the server knows of the change, and it has no socket to say so.

## What a returning client costs

From a CPU profile of one survivor, which took 5,500 clients. A signature check took 45-55 µs on that machine.

| Step | ms a client | Floor | Now |
|---|---|---|---|
| Key exchange and signature, X25519 with ML-KEM | 0.20 | The same: it is all arithmetic | Done beforehand |
| Accepting, the rest of TLS, and the WebSocket upgrade | About 0.15 | Four system calls, about 0.06 | Done beforehand |
| The token: two reads of the store | 0.04 | | The same |
| Two resumes: six reads and two searches | 0.2 | None, if nothing changed | Put off, and no searches |
| Loading the documents that are being typed in | 0.12-0.2 | Their signatures, a third of it | The same |

That is about 4 CPU-seconds on each of two cores that were already full. A resume was already one round trip, and sent no snapshot.
Shared session tickets would save only the signature, which hardly shows in the profile.

## Four things that fed the storm

| What the first run showed | Change |
|---|---|
| The new leader reached 20,000 connections, which was also its limit on open files. Its store failed, and the domain had no majority for 11 s. | A node keeps 1,000 files back. |
| Asking the leader whether each open conversation was behind took 10-19% of a crowded loop, failure or not. | Conversations take turns, 2,048 each half second. |
| 45 s after a restart the nodes had 15,632, 5,734 and 644 clients. Room was idle time, and nobody had any. | A full node counts as having 0.35 to spare. |
| The kernel's queue overflowed, and 12,050 attempts timed out. In an earlier run 18,376 clients left a living node as silent. | A connection whose client has gone, or that queued for 6 s, is closed before its handshake. Silence is at least twice the node's last promise. |

A queue served in order, with clients that give up after 8 s, ends up serving only those who are about to leave. Closing at 6 s leaves each handshake 2 s.
While one node is away, the others also promise nothing sooner than the silence, since a client that doubts one has only the other to go to.

## The design

**Standbys.** A node invites its clients beyond the first 3,000 to open an idle socket to a sibling, at the pace of a move. It carries nothing but TCP's keep-alives.
When the node dies, the client says `Hello` there. If it only falls silent, the siblings miss its reports, and after 1.7 s call its clients over those sockets. So the
siblings tell slow from dead, and a client with a standby waits 3 s longer before it doubts.

[Earlier entries](crowds-restarts-and-headroom.md) rejected this because it doubles the sockets. But a standby is a socket that its node must have room for after a failure anyway.
Standbys give way when a node nears its limit.

**Idle resumes.** While 64 chores wait, a resume that has missed no recent change is only noted. It goes ahead when its conversation changes or its client types there.
The rest get a fifth of the thread. What remains in the queue is then all wanted, so its slices may be 51 ms long instead of 13.

## What each gains

`own/large-domain.json --focus 0` with 45 s of warm-up, 20 s of peak and then the kill. TLS, and three nodes pinned to a core each of one eight-core virtual machine, with a profiler.
**These nodes were past their capacity before the kill:** the p99 was 240-670 ms. One run a line, on a machine whose speed varied by a quarter, and other work on the
ledger and the links landed between lines. Times are `delivered` after a follower's kill, in seconds.

| Standbys | Idle resumes | Slice, ms | p50 | p99 | Longest |
|---|---|---|---|---|---|
| No (the code before) | No | 13 | 0.68 | 4.6 | 9.3 |
| For 7,000 of 16,000 | No | 13 | 2.4 | 21.8 | 26.1 |
| No | No | 51 | 1.9 | 7.4 | 11.8 |
| Yes | No | 51 | 2.6 | 9.6 | 11.7 |
| No | Yes | 13 | 1.7 | 13.6 | 17.9 |
| Yes | Yes | 13 | 0.65 | 8.0 | 11.3 |
| **Yes** | **Yes** | **51** | **0.30** | **2.4** | **3.2** |

Every line but the first also has the four changes above, and idle clients that return within 2.5 s instead of 4.5. The last one's longest `saved` was 4.7 s.
Without TLS, on a quicker machine that held 150 ms before the kill, the last two lines had longest waits of 4.8 and 2.2 s.

No part gains by itself, and each alone was worse than the old code. Our wrong guesses:

- **That the handshakes were the limit.** With standbys they took 0.35 s of a core, and nothing improved. The welcomes and loads behind them got a fifth of the loop.
- **That the crowd should simply go first,** so that the longest wait would be the work itself. Live typing then fell 5 s behind, the heap passed its soft limit, and the
  collector took a third of the core. The old code's slow admission had been protecting it. Going first pays only once the idle are out of the queue.
- The first invitations went round the same oldest clients, so fewer than half had a standby when the node died.

## What it costs

- Up to 16,000 more sockets in this domain, and their handshakes in its first minute. The largest node's memory was 1,760-1,830 MiB with them, and 1,720-1,850 without.
- During a crowd, a client that resumes after a long absence looks idle too, and waits until its conversation changes or its turn comes. All had had their turn 20 s after the kill.
  A client that is held back shows no cursor.
- Busy followers now trade 2,000-7,000 clients in a run, as their loads drift. A wider tolerance would stop that, but also the return of clients to a restarted node.

## The leader

Its death moves nobody, but its successor then does a leader's work beside 11,000 clients, on cold code.

| Rig | p99 | Longest | Longest `saved` |
|---|---|---|---|
| As above, with only the four changes | 1.1 | 2.2 | 3.2 |
| With everything, and no profiler | 1.8 | 2.3 | 4.3 |
| With everything, without TLS on the quicker machine | 0.77 | 1.3 | 1.6 |

In the second run 2,161 clients left a node as overdue, probably in the first second, before the siblings knew that one was away. Urgent history waited up to 2 s to leave the new leader.

## With 199 peers

`federation.json --focus 0` at 37ec25d, one run a line. Seconds.

| Machines | Typing | Killed | p99 | Longest | Longest `saved` | Longest before this work |
|---|---|---|---|---|---|---|
| One machine, a pinned core a node, no TLS | Half | Follower | 1.1 | 2.7 | 2.6 | |
| | | Leader | 1.5 | **2.3** | 3.7 | |
| One-core machines, TLS | A quarter | Follower | 10.6 | **12.8** | 15.6 | 26 |
| The same run, 40 s after the restart | | Leader | 27 | **30.5** | 38 | 95 |

On the one-core machines both goals are still missed, but the storm is gone: 13 attempts timed out instead of 192,702, and no client left a node as silent.
What remains is capacity. A node there gets 0.53 of its core when its loop is full, and the tunnel and the host have the rest. The leader's queue of packets stood at seconds.

The second kill came before the clients were spread again: the leader still had 4,387, and its successor 14,143. Seven seconds later the other node briefly missed that leader, and sent its clients away.
The one load machine also ran out of ports 11,686 times, which delayed some clients by an unknown time.

Two things were not built. An election could prefer the node with fewer clients. And a failed follower's clients could mostly go to the other follower, which was half idle while the leader was full, if a node took more than 20,000.
