# Losing a node at full size

## The problem

In [the giant](full-size-baseline.md), a node's loss made keystrokes wait 10 to 25 s, against a goal of 2. We expected to find a new home's leader busy with 160 peers' keys.

`limits/node-lost.json` is a fifth of the giant, with as many clients and peers for each shard. On four nodes of two cores it gave waits of 20 s, and 18 s in its cold start. The load tool lagged in that run, but the slowest waited at the nodes.

## Where the seconds went

From the giant's logs, traces and counters, and profiles of the smaller run.

| Step | Before | Why |
|---|---|---|
| Noticing, and the election | 0.2 s | |
| Peers connect | 1 to 3 s | Keys were already checked. But each of 160 shared secrets took about 2 ms of cold code, on the thread that every frame passes. Every peer was also greeted, and answered. |
| The new home's packet queue | 1.5 s, and 14 s on two cores | A third of its loop went on statuses. At each word from the leader, every node swept all its open conversations, and asked about thousands at once. Each open that was taken over had its host asked: 14,460 wants. All that ran as input and timers, ahead of packets, and a leader that was behind was asked more. |
| Urgent history from the hosted shards | 1.7 s at the median | A home pulled from one shard at a time for each peer, so nine first listings took nine trips through two full loops. |
| A lost copy's sessions join another | 5 s to the shard, and 5 s more to its leader | One follower got about 9,000 of them. Tokens, opens, documents and resumes shared one queue at a third of the loop, so a typist passed the crowd four times. |
| The node's own clients reconnect | Up to 3 s for an idle reader | Their wait was sized for two survivors. |
| Afterwards | A p99 of 500 ms for 10 s | The new leader's queue came and went, which passed for lasting overload, so the gathering fell slowly. |

## What changed

| Part | Now |
|---|---|
| `Session`, `IdleResumes` | Opens are looked at before the token. One who types, or whose conversation has changed, is let in as live work, and conversations take turns whatever their audience. The idle have a queue of their own. |
| `Statuses` | Sweeps are background work, with one question of 256 under way. After a short break, open conversations are wanted only if the host is still listing 3 s later. |
| `Viewer.carriesOn` | An open that was live at another copy under 10 s ago asks nobody. Its host remembers the interest for at least 30 s. The gateway says so by naming a status, which 0.5.0 ignores. |
| `Pulls` | All waiting shards share an urgent turn. |
| `OwnKey.expect` | A home's followers work out the shared secrets in the background. That is only arithmetic: each frame's keys are still judged for revocation. |
| `Prober` | A peer whose key is known is greeted only at the second try. |
| `GatherLevel.excuse` | A new leader's first 4 s teach no lasting level. |
| Both clients | The wait before reconnecting is divided by the surviving nodes. |
| `FailoverDrill` | Played again in shards, once the domain has split. |
| `NameIndexer` | Background work. It still looks through all names under each new process. |

Nothing is handed from leader to follower, and nothing between domains changed.

## Measured

One run a line, on builds that also took in other work. **No part was timed by itself.** Times are ms, of `delivered` in the 15 s after the kill, or 20 in the first line.

| Nodes | Keystrokes/s | Build | p99 | Longest of any kind | p99 of each of the first seconds |
|---|---|---|---|---|---|
| Four of two cores | 11,000 | Before | 15,831 | 20,787 | 19,087, 18,186, 16,875, and no end in 20 s |
| | 6,600 | Queues, pulls, clients and `Statuses` | 2,001 | 3,944 | 3,153, 2,273, 1,771, 931, 747, 752; under 160 from the 12th |
| | 6,600 | All | 2,256 | 3,699 | 2,969, 2,519, 1,771, 860, 696, 386; under 160 from the 8th |
| Five of four cores | 11,000 | The same as line 2, and `carriesOn` | 2,754 | 3,471 | 3,051, 2,109, 1,279, 834, 721, 732 |
| | | All | 1,323 | 2,548 | 1,597, 788, 680, 286, 170, 162 |
| | | All | 1,039 | 2,287 | 1,382, 875, 175, 180, 140, 134 |

The first line has more load than the next two, since its rig could not keep up, so it overstates the gain. The fourth ran with a profiler. The last two had a p99 of 321 and 106 ms in their cold starts, and no election.

| Row | Result | Goal |
|---|---|---|
| `kill-6-leader` | 977, 264, 122, 147, 250, 135; the longest wait 1.2 s | Normal within 3 s: met but for one later second |
| Three four-core nodes in shards, about 35,000 clients, 13,000 keystrokes/s | 3,686, 2,846, 1,832, 814, 171, 118; the longest 4.6 s | 2 s: **missed** |
| `overload-kill`, `later` | `delivered` 154, `saved` 180; the nodes used 0.98 and 0.78 cores | 150: **missed** |
| The leader at half speed, on the four two-core nodes, from 10 s after | `delivered` 188, `saved` 172. Told that they had four cores: 486 and 400 | 250: met in one run of two |

In neither half-speed run was the node called slow, since it used only 0.8 of its two cores. So 70% may ask too much, and a real node has not been seen to leave under that rule.

The second row's slowest were reconnecting, and some handshakes were refused. Each survivor was then near its 19,000 sockets, which is our guess at the cause.

## The giant, on robbed hosts

One run had the first half of this, on hosts that took up to 57%. Its waits were **20 to 45 s**, nearly all at one node that lost 57 to 71% of its time. `LeaderPlan` gave that node another home 4 s after the kill, while a node that had recovered held the one place for [slow nodes](a-node-at-half-speed.md). Its cold start had a p99 of up to 5.9 s, and six changes of leader.
Now no leader moves for evenness in the minute after a busy domain loses a node, or to a node that is robbed more. A node that loses half of its time may also leave beside one that is only resting. None of that has run at full size.

## The giant, on calmer hosts

With all of the first table, the longest `saved` was **6.1 s**, and its p99 1.2 s. `delivered` had a p99 of 4.4 s, and was under 250 ms after 19 s. The cold start's worst second had 1.6 s, with two changes of leader. So both goals are still missed.
Local keystrokes were back in about a second, and the new home sent 1,441 wants. The slowest waited at the largest peers, and at the home on their way to those.

Its 160 peers made 230 connections. A connection that begins before every hosted shard has answered the new home must start again once they have, and a busy peer's frames are the first to arrive.
A new home now holds peers' packets until then, for half a second at most. `HostedFailoverTest` shows the double connection and its end, but **this has not been timed**. Those peers also waited for credit 318 times, which we did not take up.

## Two doubts about the scheduler

Load is now live processor time, so we checked the thresholds that were set for time with work.

- `SplitPlan.BUSY` still triggers. `giant-overload.json` split after about 38 and 73 s, and then had a p99 of 119 ms. The two splits cost waits of 8 and 5.5 s, at twice what one shard holds.
- `Spread.OVERLOADED` did not, with one shard. In `overload-kill` a node used its whole core beside one at 0.66, and `later` had a p99 of 469 ms. The whole process now counts by half, as it did with several shards.

## What stands in the way

- **Cold code.** In its first 4 s a new home's leader had 500 deoptimisations and 2,000 compilations, even with both drills. On two cores its loop got about a third of a core in the first second. What is left of the slowest waits is mostly its packet queue.
  One run without uncommon traps was spoilt by its host, and [an earlier trial](stalls-in-step.md) gained nothing.
- **Gateways change copies together.** All of a lost copy's gateways choose the one follower, and leave a starved copy and come back. On the robbed node 75,000 resumes were held back in 30 s.
- A planned hand-over of a home is still a failover without the noticing.
