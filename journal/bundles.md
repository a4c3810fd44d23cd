# Backfill in bundles of packs

## The problem

`backfill.json` took 246 s and 14.5 GB, and live typists had a p99 of 364 ms meanwhile. For each of 7.5 million histories the host's loop made a head, read a want, looked up the conversation twice, and sent a block and an answer.
Flight recordings put that at about 15 µs, so a tenth of the loop would need 19 minutes. Each answer also read a row, to learn whether the host was recovering. And the sorted changes that peers share were forgotten after three stretches, at 150 members each.

**We did not reproduce the 364 ms.** With the link full, at 200 Mbit/s and 60 returning domains, the old code's seconds had a p99 of 111-136 ms. Only the first had 279, and one more 218. With 150 domains at 1,000 Mbit/s they had 107-132, and the first 494.
A simulated link of 4 Mbit/s does miss now and then. So the full run's delay was probably in its machines or their network, which fewer bytes should help.

## Options

| Option | Verdict |
|---|---|
| Packs in answer to wants | An earlier trial: a quarter of the bytes, but the loop's work for each history stays, and cold packing stalled it. |
| The host pushes history with its listing, guessing by time what the peer lacks | Not built. It saves the requests, but needs a clock, and guesses wrong after a new leader or a second outage. |
| One signature for a bundle | Not built. A stored block has a signature of its own and almost no path: about 90 of 460 bytes. Under a shared one, followers would store a path of 256. The host would also sign again what a recovery brought, which must not gain a hallmark. |
| **The follower names what it has, and another thread answers from the store** | Chosen. |

A bundle promises nothing. Whatever needs the loop is left out, and wanted as before: history that is not stored yet, has an earlier key or a patch, or is in a large block. So a bundle needs no lease, and no follower forgets a version for it.
Members are read from the same row as the version, and a cached pack is checked against them for each peer. A cut or a new key drops the cache, and what was read from it.

A request keeps to one page of the listing, so a split host's home routes it by its first name. A listing's heads are now made once, for all conversations with the same members together.

A pack may expand 32 times, like a segment, since credit counts what arrives. A lone typist's would expand more, so it is padded. The reader counts each operation as it makes it: 50,000 bytes could otherwise repeat 30 KB of attributes each.

## What it gave

`scenarios/own/backfill-wide.json --focus 0,1,61`, one run each, on 14 cores of a busy machine and before the link's budget:

| | Wants | Bundles |
|---|---|---|
| Caught up, s | 22.3 | 8.6 |
| Through the relay, with the typing, MB | 482 | 128 |
| The host's loop for a history, µs, from samples, with sealing | 15 | 3.5 |

`backfill.json` with 3,000 conversations and `--focus 0,1,151`, on an idle machine of 32 cores. Neither side had [the one scheduler](one-scheduler.md). Two of the three old runs passed their time limit, for unknown reasons.

| | Wants, e6c1e91b | Bundles, three runs |
|---|---|---|
| Caught up, s | 25.2 | 12.5, 12.2, 12.3 |
| Through the relay, MiB | 889 | 260-262 |
| The host's loop, busy | 79% | 57-61% |
| Those who never left: p50, p99 in ms | 62, 179 | 75-78, **223, 203, 260** |
| All `delivered`, p99 | 191 | **372, 385, 393** |
| An open, until current: p99 of 30 | 1,227 | 1,197, 357, 1,289 |

**Typing got slower there, in every second of the catch-up.** The real follower's loop was 14-17% busy. We suspect the stand-ins, of which about eight share a thread, and which now take histories twice as fast.

With the scheduler, on 14 cores, 1,000 conversations and an outage of 15 s, one run each:

| | Wants, 412b3e15 | Bundles, d433e881 |
|---|---|---|
| Caught up, s | 18.7 | 15.4 |
| Through the relay, MB | 393 | 178 |
| Live typists and their readers: p99 | 355, 379 | 489, 496 |
| The median second's p99 | 150 | 188 |
| An open, until current: p50, p99 of 30 | 3,087; 3,814 | 2,158; 2,344 |

Those cores were full. The stand-ins took nine, about 0.9 ms for each history with their live work, and threads waited for 27 more. So the figures say what the rig does, and little about the host.

On 32 idle cores, with the live typists on real domains, one run of each:

    jq '.warmup_s = 20 | .domains.count = 153 | .domains.accounts = 76500
      | .conversations[0].count = 1000 | .conversations[1] += {servers: [3, 3], domains: [151, 152]}
      | .phases[0].seconds = 2 | .phases[1].seconds = 15 | .phases[2].seconds = 60 | .phases[3].seconds = 1' \
      scenarios/backfill.json >s.json
    ./lattice bench s.json --focus 0,1,151,152 --read-copies 0.002 --report r.json
    jq -rf benchmarks/backfill.jq r.json

The split host also has `--shards 0=3 --node-jvm=-XX:ActiveProcessorCount=4`. The later build has other changes too.

| 150,000 histories | Split: 412b3e15 | 1886db30 | One shard: 412b3e15 | 1886db30 |
|---|---|---|---|---|
| Caught up, s | 8 | 7 | 9 | 8 |
| Through the relay, MB | 293 | 108 | 301 | 108 |
| The host's busiest loop | 62% | 39% | 70% | 49% |
| Live typists, p99 | 134 | 131 | 183 | 188 |
| All `delivered` in the first second, p99 | 134 | 166 | 230 | 269 |
| Returning readers, p99 | 761 | 823 | 740 | 798 |
| An open, until current: the longest of 30 | 1,267 | 1,154 | 1,394 | 1,212 |

So with the scheduler, typing is about as it was, and only the first second is slow. Opens still miss their second. The catch-up gained little time. It ran at about 20,000 histories a second, start included, where the full size needs 50,000.
The host's loop was half idle and the stand-ins took 11 cores, but we did not find which bounds it: they, the pace's slow growth, or the load tool's polling. The full size, `own/stale-400k.json` and the return in `federation.json` were not run.

`stale.json` at 3dff0f87, once, beside other work: caught up in 3.9 s, against 3.4 before. Live typists had a p99 of 143-148 ms in those seconds. Its one long history is wanted, and not bundled.

## Opens before backlogs

A returning domain asks at once for all that its users have open, and those took turns. An open that lacks 20 versions thus waited for a block of every long backlog. What lacks 32 versions or fewer now goes first.
In `OpenBehindBacklogTest`, 19 of 20 backlogs came before the last of 20 short histories, and now under five do.

## The link's budget

Cheaper bulk only runs faster, until the pace meets a queue. A quarter of the link was the plan, but nothing knows the link until then. So once the pace has met a queue, a bundle's bytes count twice while anyone types, and the pace neither grows nor queues.
A stall can pass for a queue, so that lasts 2 s at first. It lasts 32 s if the next queue comes at a like rate.

`BackfillBesideTypingTest` simulates 4 Mbit/s, and pastes that do not shrink. Without a backfill its p99 is 100-108 ms.

| Bundles use | p99 of the catch-up, ms | Seconds whose longest wait was over 135 ms | Caught up, s |
|---|---|---|---|
| All of the link | 142, 148 | 7 of 30 | 32 |
| Two thirds, for 30 s | | 11 of 33 | 35 |
| Half, for 10 s | | 6 of 50 | 54 |
| Half, for 30 s | | 3 of 55 | 59 |
| Half, for 2, 8 and 32 s | 126, 130, 136 | 5 of 45, 3 of 58, 3 of 54 | 48-62 |

The step of 8 s was then taken out, since it put one more probe in the typists' way. From the 16th to the 28th second, the p99 was 112-148 ms with it (four seeds) and 110-118 without (eight), against 102-106 with no backfill.
Packets that never pass their size, and no bursts for bulk, changed nothing: one pack takes 9 ms of that link.

While anyone types, all bulk also raises the pace by 20% in a round trip, where other traffic starts with 60%. In `BulkBesideTypingTest`'s backfill at 3 Mbit/s, the p99 of twelve seeds was 175-605 ms before bundles,
170-280 with them (six at 250 or more), and 170-300 with this rule (one).
Other changes of timing made that 170-535 (four). The queue was reported for 650 ms before the pace believed it, since 21 KB packets make it dip as stalls do. So below 640 KB/s such bulk now takes any lasting delay for a queue: 170-220.

A quarter took 104 s, in a run that was spoilt as below. The waits that remain are the pace's probes. For five seconds after a peer returns, what is urgent for it earns bulk no turn. That was not timed by itself.

## What is left

- **Repairs are not paced.** In the fourth of a row of outages, typists waited for 4-5 s, with and without the budget. By the times, the connection's patience had grown past the outage, so all that it had sent into it went again at once.
- **The first second** of a mass return has a p99 of 230-500 ms on a host of one shard, before and after. We did not find out why. Opens miss their second at the same time.
- Returning typists' backlogs cost what they did.
- A history that lacks over 8,192 versions is wanted, since it would gain only one bundle in a round trip. Requests for ranges would let it come in packs.
- Followers log and store blocks, and pack them again later.

## Two fifths of a thin link

While the link's limit is known, bundles left it idle for as long as they used it. `BackfillBesideTypingTest` then passed or failed with any change of timing: typists' p99 rose by 18, 10, 14 and 10 ms over four seeds, against its limit of 15.
Idling for 1.5 times as long gave 8, 8, 10 and 4, and the catch-up still ended in time. By arithmetic it takes a quarter longer on a link that is its limit.
