# Signing at once

## The problem

A keystroke for another host waited to share the signature of the next round's heads, for up to 1.25 round gaps. No stage counted that: `wait_to_submit` ended before it.
Slow commits stretch the gap, so the wait was longest where a keystroke could least afford it.

[One signature a round](one-signature-a-round.md) had brought it in, to spare the members' checks. An average domain has 250 keystrokes a second for 199 hosts, so few of them met at one member anyway.

## Options

| Option | Verdict |
|---|---|
| **Sign at the end of the turn** | Chosen. A busy loop has longer turns, so it still shares signatures. `Signing` loses its alarm, and no longer knows of rounds. |
| At most one signature a millisecond | Not built. It would keep the timer, to save a large leader perhaps 4% of its loop (14 µs for each of 3,000 turns, by arithmetic). |

## What it gave

`scenarios/own/average-domain.json --focus 0 --max-seconds 20 --sync-ms 4 --stand-in-commit-ms 6`, on 0b9f5c2e and with this change alone. Both ran at once, on seven cores each, which then swapped. The machine was busy.

| | Before | At once |
|---|---|---|
| `delivered`, p50 and p99 in ms | 113, 180; 121, 191 | 104, 127; 110, 159 |
| `saved` | 113, 158; 117, 177 | 104, 125; 108, 146 |
| The domain's cores | 0.93; 0.97 | 0.91; 0.96 |
| Its leader's checks a second | 419; 417 | 435; 428 |

Most typists of a focused run are on stand-ins. So `--sync-ms` alone, which we tried first, showed no gain: it slows only the real domain.
The same pair of runs of `hot.json` overloaded the load tool on both sides, and says nothing.

**On an idle machine of 32 cores the gain is smaller.** The old side is e6c1e91b, and has one run, since two ran out of time in another scenario. The new side has three, and also has a new backfill, which these loads do not use.

| `delivered` p50 and p99; the domain's checks a second | Before | At once |
|---|---|---|
| That load, with slow commits | 109, 130; 1,962 | 105-107, 124-128; 2,009-2,086 |
| With quick ones | 96, 116; 2,003 | 94-95, 111-116; 2,066-2,099 |
| `hot.json --focus 0,1,2 --phases 1 --max-seconds 20`, a follower | 95, 116; 1,849 | 94, 114-116; 1,965-1,970 |

So it costs 2-6% more checks, and no CPU that showed. It gains most where rounds are stretched. A large domain's leader was not timed.
