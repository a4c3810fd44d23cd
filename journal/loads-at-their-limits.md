# Four loads at their limits

This follows [gathering in proportion](gathering-in-proportion.md#three-loads-at-their-limits). **All four goals are still missed.** Each command has `--focus 0 --read-copies 0.002`. Times are p99s in ms.

## A crowd that never caught up

`limits/crowd-line.json --node-cores 1 --rate 4` once had 112-125 ms, and later 0.3-5.2 s. We had blamed the audience's wait. But in three runs of five that differed only in the rules for slow nodes, it had 5 to 18 s, nearly all of it "not sent live".

As the typing begins, about 2,200 viewers are moved between full nodes. Each has missed some versions. A resume sent one stored segment in each step, and a busy conversation has one for each round, of two or three versions.
Resumes take turns, so once there were some dozens, each fell further behind between its turns. We logged them: **up to 1,302 viewers were resuming at one node, as much as 8,500 versions behind,** and took a third of its core until the typing ended.

A step now joins segments, up to 256 versions or 32 KiB. It still ends at a removal, a ban or a raise, and erased history goes as before. One run each, one after the other, on 14 cores and with that logging:

| `delivered` | First 10 s | Second | Third | Most who were resuming |
|---|---|---|---|---|
| Before | 18,186 | 15,278 | 9,026 | 1,302 |
| With d89deae3's change | 7,203 | 187 | 163 | 178 |

Finishing one viewer before the next should shorten the first phase further, and was not built.

**The floor:** a write costs about 24 µs, so one for each of 4,500 viewers every 100 ms is 1.1 of the three cores. The loops took 1.6 to 1.9, and the compilers 0.73, 0.57 and 0.45, since the warm-up is 15 s. Both followers were 88-100% busy, and the leader 55-75%.

## Six nodes

`limits/stairs-6.json --node-cores 1 --nodes 0=6`, one run of c8dfb39c on 14 cores. It is **worse than the last,** which was on another machine and had 119, 220, 604, 490 and 438 for `saved`.

| Keystrokes a second | 12,000 | 16,000 | 20,000 | 24,000 | 28,000 |
|---|---|---|---|---|---|
| `saved`; `delivered` | 261; 210 | 623; 549 | 800; 645 | 929; 699 | 1,047; 799 |
| Cores: loops; compilers; other threads | 3.0; 1.3; 1.2 | 3.2; 1.1; 1.1 | 3.2; 1.1; 1.1 | 3.1; 1.0; 1.1 | 3.2; 0.9; 1.0 |

Every node's core was full from the first step, but only half of that was loops. The other threads are probably [the long drill](handing-over-warm.md#options-for-cold-code), which has ten CPU-seconds to do and got a fifth of each core. We did not confirm that.
So with its warm-up of 25 s, this scenario measures nodes that are still warming up. Run it with two minutes before judging the ratio.

**The floor:** the loops' 3.2 cores at 16,000, spread evenly over six cores that are 75% busy, would carry 22,000. That is 1.8 times the 12,000 of three nodes. In the way are the two leaders, whose loops were 90-99% busy while the others' were 39-69%. A second hosted shard only made more such nodes.

## Two nodes that are left

`limits/overload-kill.json --node-cores 1` has **no new figure.** Our one run shared its cores with other work, and each node got under half of one. It kept every promise, with waits of a minute.
The last figures stand: 315 and 208 in `later`, and 180 and 154 on another machine. So it is still not shown that counting the leader of two as busier helps.

**The floor:** the relay takes 95 ms. Two cores that are 75% busy have 128 µs for each of 11,700 keystrokes a second, and one costs 165. No way of sharing the clients can close that gap.

## Three nodes of five cores

The figures of `giant.json --node-cores 5 --typists 12` are in [the table of goals](goals-of-0.6.0.md). We did not run `--typists 16` again.

**The floor:** fifteen cores that are 75% busy have 194 µs for each keystroke at 12, and 146 at 16. [What a keystroke costs](a-keystrokes-budget.md), and [what else it could save](what-else-a-keystroke-could-save.md), have the designs that were tried.
The wait of 12.7 s in a feed at 16 looks like [history that stayed behind on a full leader](history-that-stays-behind.md), which has since been given its own share of the loop. That is a guess.
