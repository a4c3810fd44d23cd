# A leader without clients

## The problem

In faults.json a killed leader cost up to 3.9 s against a limit of 2, and each fault was worse than the one before.
We had blamed a busy machine. So the load tool printed every sample over 150 ms, with who typed it, who saw it and when
each had reconnected, on four domains at 3,000 keystrokes/s whose largest had 6,400 clients.

| Fault, in turn | Clients that moved | The last was back after | Longest wait |
|---|---|---|---|
| Leader killed | 2,027 | 1.4 s | 1.4 s |
| Next leader paused | 3,214 | 3.1 s | 3.0 s |
| Next leader cut off | 5,357 | 4.1 s | 3.8 s |

Clients stayed where a failure sent them, so by the third fault five in six were on the victim. And most slow samples
were of clients who had not moved at all. They waited for the new leader, which was accepting half the crowd while it met its
peers again. The election took 20-40 ms. Two separate troubles were arriving at once, on one thread.

## Options

**Each client goes home when it can.** Thousands would poll a dead node, and they would all return to a cold one together. It also
keeps a third of them on the leader. Not built.

**A standing second socket.** It removes the handshakes, and doubles the sockets and their TLS state. Not built.

**Nodes ask clients to move.** Siblings tell each other their clients and their idle time. A frame names a better node, and the client
changes once a spare socket to it is open, as it already did for an overdue node. Older clients ignore the field.

Who should have them? Any rule by count alone is wrong somewhere: with one domain and many readers the clients are nearly all
of the work, and a leader without any would waste a third of the capacity. So a node's *room* is its idle time, times a
weight that falls with its share of the clients and is a half lower for the leader. With time to spare the leader
ends with none. As the nodes fill up, the weights stop mattering: in the peers' many-documents workload at saturation the three had 4,200, 3,600 and 4,700 sockets.

The same four domains, 14 cores of a busy machine, one run each. The second line also has the quicker detection and resent pushes
of [a-new-leaders-first-second.md](a-new-leaders-first-second.md), and 22 s between faults instead of 10-12.

| Phase's p99 and longest wait, s | Killed | Paused | Cut off | Killed again |
|---|---|---|---|---|
| Before (f622fd2) | 0.85, 1.4 | 1.5, 3.0 | 2.0, 3.8 | 0.53, 1.0 |
| Moving clients | 0.43, 0.68 | 0.53, 0.79 | 0.57, 0.81 | 0.25, 0.49 |

## What it costs

A follower that fails now has half of the clients instead of a third. Over a failure of any one node, as many move as before. The
gain is that no fault brings both troubles. One run, same load:

| A follower is | Clients that moved | Phase's p99 | Longest wait |
|---|---|---|---|
| Killed | 3,149 | 117 ms | 0.43 s (0.46 s before, with 2,100) |
| Paused | 2,067 | 451 ms | 3.0 s: an idle reader whose conversation woke |
| Cut off | 2,645 | 212 ms | 1.7 s |

The idle heartbeat's gap grows with a node's clients, so in a large domain idle readers find a paused follower half as late again as before.

Both followers now check the signatures that a leader with readers used to check for them. The domains' CPU rose by 2.5% in those two runs, which is within noise.

A client that moves sees nothing for one round trip to its server.

## When the leader has not lost them yet

Moving takes time, and a busy sibling takes few. With two benchmarks and a build on the same machine, a leader of 30 s still had 2,300 clients when faults.json cut it off. Its
idle readers left only at its Goodbye, 1.5 s later, and the last waited 5.2 s, over the limit of 5. A node that stays cut off now warns the idle too, 0.3 s after the active.

## A wrong start

The first version sent 250 clients a second from each sibling to a node the moment it served again. It was still
interpreting most of its code, and those clients waited up to 2.3 s. A node now starts by reporting itself fully busy. Its figure rises within half a
second and falls over several, and the pace follows it. The longest wait in that phase was then 0.8 s.

## Why the many-documents workload is not twice its best peer

On the way we profiled that workload, hoping that fewer nodes writing would merge more. The kernel's `send` is 61% of the
loops' time. A reader gets five to ten keys a second, so two would share a write only after a wait of 100-200 ms. Twice
the best peer would need all the rest to cost almost nothing. Nothing was changed.
