# Crowds, restarts and headroom on one core

All runs had TLS and two domains, and each node of the first was pinned to a core of a shared Zen 5 machine whose speed varied by a factor of two.
That domain took 3,100 edits/s, or 6,200 when overloaded. "Before" is 6defae7. Every run kept every promise.

## A follower with 10,000 clients is killed

To stand in for slower machines, a process took up to 40% of each node's core. The old code then showed the storm of [largest-domain.md](largest-domain.md).

A client costs a node about 0.45 ms here, and 0.2-0.3 ms of that is inside BoringSSL. We hoped to avoid that part.

| Option | Outcome |
|---|---|
| Session tickets shared by the three nodes | Not built. A browser resumes only with the host that gave the ticket, and TLS 1.3 still exchanges keys. |
| A fixed key instead of a key manager; no tickets | No gain beyond noise, in a test of handshakes alone. |
| X25519 without ML-KEM | 190 µs instead of 285. Not kept: it gives up protection against later decryption. |
| A standing second socket | Not built. It would remove most of the cost, but doubles the sockets, and 21,000 clients would be near a node's limit of 20,000. |

So the cost stays. What could go was the waste.

| What the trace showed | Change |
|---|---|
| Thousands of accepted sockets were ready at once, and the siblings' socket took its turn among them. | The key exchange has its own thread, at nice 3. Nothing is accepted before its first bytes, or while 64 handshakes wait. |
| An active client gave up after 3 s, and joined the end of the other node's queue: 13,000 such attempts in one run. | It waits 8 s, or up to 25 if it is idle. |
| All 10,000 came within 0.5 s, so their order was mostly chance. | The idle spread over up to 4.3 s. The idle heartbeat's promise already tells them the crowd's size. |

The first change alone gave a longest wait of 15 s, and the first two 17 s. We had expected the thread to be the cure; only with the third, and up to 32 accepts a turn, did
the order hold. Some of that gain is the load tool's, whose three cores were full of its own handshakes. Old and new by turns:

| | Before | After |
|---|---|---|
| p99 of the next 20 s, s | 20.4, 7.7, 11.8, 4.4 | 3.0, 3.9, 6.1, 1.7 |
| Longest wait, s | 21.7, 8.8, 13.1, 5.2 | 4.9, 7.9, 7.4, 6.5 |
| p99 of `saved`, s | 12.9, 5.9, 8.8, 2.8 | 1.4, 3.5, 2.7, 1.8 |
| Attempts that timed out | 13,256, 1,190, 2,782, 359 | 0, 68, 0, 0 |
| The load tool's lag at p99, s | 1.5, 0.7, 1.0, 0.1 | 0.04, 0.08, 0.6, 0.02 |

The goal of 5 s was met once. In the last pair, when the machine was quickest, the longest wait got worse; an idle reader whose conversation
wakes may now wait 4.3 s before it even dials. In one run 153 clients left a surviving node as silent. Among 10,000 clients a heartbeat may be only 2 s late, which is our guess at why.

Without TLS nothing changed: 8,000 new clients at once still held up typists for 2-2.5 s.

## A whole domain is down for 5 s

It had 2,700 clients. In the first run the longest wait was 31 s, and each core was full from the restart on.

| Where it went | Seconds |
|---|---|
| Down | 4-5 |
| Starting the JVM until it listens. About one is the heap; the rest is loading and interpreting. | 5 |
| Meeting the siblings, and the election | 2 |
| Applying the log again, while turning 4,500 clients away | 3-8 |
| Clients and the backlog, on cold code | 15 |

The compilers were at nice 10, so they got a sixth of a full core, and the loop that kept it full was interpreting.

| Tried | Longest wait, s |
|---|---|
| Before | 30.9, 28.5, 29.6, 23.7 |
| C1 only, at nice 0 | 16.9. Not kept: [steady load needs C2](one-core-machines.md). |
| C1 at nice 0, and C2 and the rehearsal at 10 | 25.5, 25.6 |
| **And 25 handshakes a second until the node serves** | 19.4, 19.9, 16.1 |

The JVM has one priority for both compilers, so a node lowers C2's thread itself. Calling `setpriority` through the foreign function API took about 0.25 s
of the start, so it runs `renice`. With the slow handshakes 200 clients were turned away instead of 4,500-4,900; the rest waited in the kernel.

An AOT cache cut one start from 6.4 s to 5.0, and nothing once C1 had its priority (3.8 s with or without, C1 only). It needs a training run for each build and JVM, and was not kept.
Other tier thresholds and less inlining in C1 made no difference beyond noise. Flushing the store more often would shorten the replay, but adds
syncs beside the log's, and was not tried.

## The collector on a full core

A loop that allocates like a leader and has no gaps for 12 s in every 25, alone on a core, for 50 s:

| Heap | Longest stall, ms | Memory, MiB |
|---|---|---|
| 1 GiB | 89, 141, 110 | 1,150-1,200 |
| Soft limit of 1 GiB, hard of 1.5 | 173, 84 | 1,665 |
| **The same, and the loop rests past the soft limit** | 17, 20, 24 | 1,210-1,270 |

The soft limit alone, which we had expected to do it, only lets a starved collector start later. Throughput was the same in all three. With no gaps at all, the
fixed heap stalled for 10-45 ms, the soft limit for 141-427, and resting for 12-13.

Real nodes were overloaded in three ways, and the runs are too noisy to rank by latency.

| Overload | Allocation stalls, and the longest: fixed | With headroom | p50 and p99, s: fixed | With headroom |
|---|---|---|---|---|
| 7,800 edits/s and a rival process; the peer was full too | 8, 1.7 s, and two changes of leader | None | 7.6, 43 | 12.6, 39 |
| Two rival processes | 7, 2.1 s | None | 0.1, 9.5 | 1.7, 5.7 |
| Stopped for 7 ms in every 10 | 5, 0.3 s | None | 1.0, 9.4 | 0.1, 0.9 |
| The same | None | None | 0.7, 11 | 3.6, 26 |

So the stalls are gone, and a node past its capacity still falls behind: the median was worse in three of the four. Nothing sheds load. Clients make it worse, since up to 4,600
left a late node for a sibling that was as full, or for the leader. A node with 2,700 clients in its domain used 1,255 MiB, as before. One with 15,000 used 1,420-1,520 instead of 1,380-1,410.
