# A keystroke's hops inside a large domain

## The problem

[At full size](full-size-baseline.md) each hop between machines cost 4-7 ms, and a keystroke went from its gateway to a follower, and only then to the leader. Could it go straight there?

## The count

For a gateway whose node has no copy of the shard, which is three in four on twelve nodes. G is a gateway, F a follower, L its leader, and H a home's leader. Hops to the relay and to clients are left out.

| Keystroke | Relay crossings | Its way | Hops |
|---|---|---|---|
| Local | 0 | G, F, L, F, G | 4 |
| From a peer, to a viewer here | 1 | H, L, F, G | 3 |
| From here, to a peer | 1 | G, F, L, F, L, H | 5 |
| From a peer, to a peer | 2 | H, L, F, L, H | 4 |
| From here, in a followed conversation, and back | 2 | G, F, H; H, F, G | 4, **now 3** |

Only the last two are short of time. The fourth has no hop to spare while homes and hosted shards have different leaders.

## Options

| Option | Verdict |
|---|---|
| Gateways use the leader's copy for everything | No hop less: G, L, F, L, G. [A follower commits by itself](a-followers-own-commit.md), so it shows an entry a hop before its leader does. A failover would also move every viewer. Not built. |
| Viewers at followers, and deltas in a second session at the leader | One less for viewers, but none for `Saved`. It doubles the tunnels, and a home's leader, the fullest loop, would load and check every document that is typed in. Not built. |
| The gateway also shows the leader a local keystroke | One less, for those that have time to spare. The leader would order what no copy had held against its limits, and the writes inward would double. Not built. |
| **The gateway also shows the leader a keystroke for another host** | Chosen. |

## The shortcut

The leader already sent a delta to its host while the outbox entry was committing. Now it may do so a hop sooner, on a note from the gateway. It logs nothing for that note, and nobody answers it.
The delta still goes to the follower, which checks it, has it held, and answers. So a lost note, or one to a leader of the past, costs the hop and nothing else. The host orders a writer's deltas by their numbers, and ignores repeats.

The note passes no copy's checks, so it is only for what none could refuse:

| Who | Requires |
|---|---|
| The gateway | The client has the conversation open at that copy, and is neither flooding nor behind a deferral. The delta has 512 bytes at most. No other writer of the connection waits for an answer there, since "remove him, then type" must keep its order. |
| The leader | Its lease, a token that may write there, an author who takes part, and a writer that has no refusal. The delta is not the writer's first, and only edits text. |

`ShortcutTest` cuts the usual way, and shows what gets through. `PassageRunTest` has a variant with followed conversations, of which 25 seeds passed with 561 shortcuts among faults.

## What it gains

Six nodes with one home, 4 ms each way between them, and 425 keystrokes a second, all in followed conversations. About half of the clients are at a node with a copy, and gain nothing.
The machine was crowded with other work, the builds differ by [the trunk](one-trunk-for-each-pair.md) and shorter rounds too, and a second run with the shortcut never finished its setup.

| In order, ms | From the gateway to the leader, typically | In the slowest 1% | `saved`: p50, p99 |
|---|---|---|---|
| Without | 7.0 | 9.7 | 95, 111 |
| With | 4.5 | 15.4 | 98, 127 |
| Without | 7.7 | 16.2 | 103, 131 |

So the hop is gone, but **no gain in the whole is shown.** On twelve busy nodes, that stretch took 1.7-2.1 ms for the slowest 1% of local deliveries in the two runs without a trunk. We have no such run without the shortcut.
