# The seconds after a loss

## The problem

In [the giant](full-size-third-series.md#giant-g-the-peak-within-its-goals) the longest `saved` after a kill was 4.9 s, and readers waited up to 7 s when the node was replaced. Three nodes with 35,000 clients [took 6 to 8 s](handing-over-warm.md#by-turns). The goal is 2 s.

## The giant's kill

From run G's traces, logs and threads' clocks. Times are seconds after the first lost keystroke.

| Step | When | Whose |
|---|---|---|
| The siblings miss its leaders | 0.73 | Ours: a leader of many peers [is given 0.75 s](handing-over-warm.md#not-changed) |
| The elections | 0.05 more | |
| Its sockets close | From 0.9 to 1.7 | The kernel's, which first unmaps 5 GB. A typist does not wait for that, and doubts its node after 0.65 s. |
| Peers' keystrokes pass the new home | Up to 1.7 in all | Ours |
| The lost copy's sessions join another | Up to 1.9 in all: 0.7 until the shard takes a delta, and 0.5 until it passes it on | Ours |
| Its clients wait their turn | Nothing for a typist, and up to about 0.6 for the idle | Ours |
| Handshakes, sign-ins, opens and resending | Until 4.9 | **The load tool's.** One worker had all 12,000. Its loops took about 9 CPU-seconds and its compiler 3.5, on four cores, and applied each answer 1.1 s late. |

The marks do not tell a handshake from a sign-in. We had expected to find typists behind idle clients, but both clients already let the active go first.

With pages, the same worker lagged, and a new leader then stayed 2 to 3 s behind for over ten seconds. That run's nodes were nearly full before the kill.

## The giant's replaced node

| Seconds after it started | Its four cores, in run G |
|---|---|
| 5 to 25 | Full. Loops took 1.0, the drills and other low threads 1.0, and the compiler got 0.5. |
| 12 | Its copy served, and other nodes' gateways left the leader for it. Resumes waited up to 7 s. |
| 25 to 54 | Still full, and still compiling |
| From 57 | As any other node's |

Spreading the gateways' turns over 20 s had not helped: in run H they cost 7 to 9 s, and the compiler was still behind after 90 s. We had taken the crowd's size for the trouble, and it was the node's speed.
While they stayed at the leader, the p99 had been about 150 ms.

## Three nodes

`limits/three-lose-one.json` at half its typing, on nodes of three cores, with five cores for the tool. The tool's loops were 2 to 3 s behind, and their time was in the kernel.

**Linux gives a connection an even port while there is one, and looks at all of those first.** From one address to one node there are 14,116. Each node had 16,600 connections, with its standbys.

| Connections so far | CPU for one more, ms | With `IP_LOCAL_PORT_RANGE` set on the socket |
|---|---|---|
| Up to 14,000 | 0.02 | 0.02 |
| 16,000 to 18,000 | 0.6 | 0.02 |

That also explains this scenario's bad warm-ups, during which the standbys are made. We had blamed the drill.

## What changed

| Seen | Now | By itself |
|---|---|---|
| The even ports | Workers of large runs set that option. Nodes and tests do not, since servers that ask for any port count on the odd ones. | The table above |
| With three nodes, every client without a standby went to the next in the list. | A crowd is dealt both orders. | New connections at the two survivors: 5,631 and 1,118 before, 2,902 and 2,626 after |
| A node short of sockets dropped its oldest standby for each arrival, often one that was about to be used. | Those of the node whose clients are coming over go last. | With the row above, 5,528 new connections for 6,749 |
| A node accepted 2,000 connections a second, whatever its cores. | That many for each socket thread | Not timed |
| A changing conversation's reader passed one queue three times: to join, to load and to catch up. A typist passed it twice, behind them. | Readers wait to begin in a queue of their own. Typists, and all who have begun, have the other. | Not timed. The simulation cannot show it, since its steps take no time. |
| Gateways turned to a cold copy. | For its first minute a copy says so. A gateway with over 30 sessions then takes it only in place of one that has failed. | Only in the simulation |

The second and third together made the small run **worse**, 4.7 s against 3.3, while the tool still searched for ports.

| Not built | Why |
|---|---|
| Standbys for typists first | Who types when the invitations go says little about who will when the node fails. |
| A copy that is cold by its node's load, and not by its age | A full node flickers, and each flicker would begin the gateways' turns again. |
| Cheaper handshakes in the tool | A machine without a `load` line has its node's clients dealt to all workers, which needs no code. |

## Measured

e95579ef, `--focus 0 --node-cores 4`, three seeds on 32 cores, without TLS. It had 34,400 clients and 12,400 keystrokes/s. **These were not run by turns,** and the earlier 6 to 8 s had a shorter warm-up. Most of the gain is probably the tool's.

| `three-lose-one`, ms | | | |
|---|---|---|---|
| The cores waited for their host, s | 207 | 28 | 4 |
| The longest `saved` | **2,696** | 1,993 | 1,868 |
| The longest of any kind | **3,067** | **2,386** | **2,139** |
| `delivered` p99 of each second | 1,608, 998, 681, 212 | 1,618, 922, 384, 129 | 1,393, 763, 257, 143 |
| The tool's lag, p99 | 10 | 8 | 8 |
| `saved` p99 in the warm-up | 287 | 130 | 112 |

The giant ran once with all of this, at da6be881, on hosts that stole 8%. The killed node's clients were still on one worker, whose four cores were again full for over 3 s.

| The giant | Run G | Now |
|---|---|---|
| The kill: the longest `saved`, and its p99 | 4.9 s; 796 ms | **4.1 s**; 451 ms |
| The longest traced `saved` that this worker did not hold up | 1.9 s | 1.5 s |
| The replacement: the longest traced wait, before the next phase's fault | 7.7 s | 0.74 s |
| Its `saved` p99 | 322 ms | 264 ms |

## The goals

| Goal | Result | Floor | What stands in the way |
|---|---|---|---|
| Three nodes lose a leader: 2 s | `saved` met in two runs of three. Readers **missed**, by 0.1 to 1.1 s. | About 1.2 s: 0.3 until its sockets close, and 0.9 for each survivor to accept 3,400 connections | No one part: the slowest wait for resuming, the new leader's packet queue and the clients' windows. With 20,000 files a node keeps standbys for under half of its clients. |
| The giant loses a node: 2 s | **Missed:** 4.1 s | About 1.0 s: 0.75 to notice, the election, and the relay's round trip twice | The tool's one worker. No run has yet shown what that node's clients would meet on devices of their own. |
| `kill-6-leader`: normal within 3 s | Met [by turns](handing-over-warm.md#by-turns), with longest waits of 1.0 to 1.3 s. Not run since these changes. | About 0.35 s: 0.2 to notice, the election and a round trip | Its six cores are nearly full, so normal was a p99 of 270 to 520 ms. |
| The giant's cold start: a p99 of 1 s, and no election | **Met** at da6be881: its worst second had 763 ms, with three planned hand-overs. None of four runs had a campaign. In G the worst of the first ten seconds had 251 ms, but a verdict of "slow" then cost 2.0 s. **Missed** in H, with 12 s, and with pages, with 8.7 s. | The steady p99 | In H the slowest waited at, or for, a home whose machine was losing three cores. With pages they waited at a stand-in, and several of the tool's machines were losing as much. |
| `crowd-15000`: all in within 5 s, and bystanders at 150 ms | **Met:** 3.5 s, and 124 ms. At its kill the bystanders had 512. | 2.5 s, for three nodes of two cores to accept them | |
| That with pages | **Missed:** 10.1 s, and 390 ms. At its kill the bystanders had 2.8 s. [A quiet machine](calls-in-waves.md) gave 6.9 s and 111 ms. | 5 s, since each page makes a second connection | The nodes used 1.7 to 1.9 of their two cores, for 97,000 requests in 20 s. 7,700 attempts to connect got no answer in time. The faster accepting needs four cores. |

The crowd's figures are from one run each on 14 cores of a busy machine, with `--focus 0 --node-cores 2`: the first at e95579ef, and the second at d706c535.

A machine that falls silent is worse than a kill. Its typists who have a standby wait until a sibling calls them, which is about 2.3 s in a split domain, and its idle readers without one up to 10 s. That is from the code, and was not run at full size.
