# Several homes: dividing the peers among shards

## Problem

Hosted conversations could be split, but every followed one and every peer's link stayed in the root. Its leader was 70% busy at 38,000 keystrokes/s, and on twelve one-core nodes it was the first to fill.
A domain that mostly follows, as the largest of `federation.json` does, gained nothing from shards at all.

A *home* is a shard with followed keys. It has the links to the domains whose keys it holds, and all that they host.

## How a frame finds its home

| Option | Verdict |
|---|---|
| The root claims every frame, and passes the others' on | It needs nothing of the relay. But every frame still crosses one node and waits for one loop, whose lateness the links would take for a queue at the relay. A failover of the root would stall every peer. |
| An address at the relay for each shard | Peers would have to know our map, and those on 0.3.0 cannot. |
| **A claim names a range of senders** | Chosen. Peers see nothing. The relay must be upgraded first, so the split is refused until every relay has said that it can. |

Only the last was built. Terms are enough to order the claims. A leader claims only once it has applied all earlier entries, so no wide claim has a term above that of the split, at which the child begins.

A relay of 0.3.0 hangs up on a new kind of message, and its shards compare each other's greetings exactly, so neither could say what a relay can do.
It does ignore bytes after a *release*. A node therefore sends one such byte, and only a new relay answers.

## What a home has to say to another's peers

Comparisons and loans are about one domain's conversations, and pass between two others. The root also asks every member for its people's names.

| Option | Verdict |
|---|---|
| A typed call for each | Each needs its own way to find the leader, and to learn that a connection has ended. A loan is paced, so it also needs the link's turn. |
| **Each home has an inner link to every home** | Chosen. It is what a hosted shard has, so `Borrower`, `Lender` and `Comparisons` only changed a type. |

A home reaches its own peers for these by an inner link to itself. That costs a turn of the loop on rare work, and leaves one path.

A lender keeps one page and one request for the whole borrowing domain, and blames a second. So `Errands` gives the homes turns, a page at a time.
Nobody repeats a request for a loan, so one that a home's leader takes to its grave is answered with a refusal.

## What needed nothing

- **Positions and the epoch** are the hosted shards' own, so every home computes the same.
- **Corrections of the clock.** Each hosted shard tells every home, and a peer hears only one home's list.
- **A recovery.** Every home hears what each hosted shard has recovered. The operator's word to end it comes from the root.

## What it gains

`giant.json --focus 0` at 98879ce1, seed 911, on a quiet machine of 32 cores. **One run each.**

| Nodes | `--typists` | Hosted shards, homes | p99 `saved`, `delivered`, ms | The root's leader's loop | Nodes' cores |
|---|---|---|---|---|---|
| Three of five cores | 10 | 4, 1 | 179, 170 | 76% | 12.6 |
| | 10 | 4, 2 | 170, 157 | 58% | 12.6 |
| Twelve of one core | 4 | 6, 1 | 180, 163 | 80% | 10.2 |
| | 4 | 6, 3 | 198, 186 | 92% | 10.8 |

With cores to spare, a second home takes a quarter off the busiest thread at no cost in CPU. It is only a quarter because this scenario has 15 peers, of which the largest is a third.
That home shared a loop with a hosted shard, so a node got up to two loops for each core. [Later](full-size-third-series.md) each shard got its own.

On one-core nodes it **lost**. Every core was already four fifths full, each further shard adds its rounds, and the root's node got a third copy to run.

## Limits

- All that one peer hosts is in one shard.
- Each home paces its own links. They share the way to the relay as any two senders do.
- Each home's leader has the whole budget of credit, 72 MB.
