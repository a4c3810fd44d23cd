# Catching up: a request for each conversation, or bulk pulls

A domain that returns may lack a little of each of many thousand conversations. The product asks what
changed since its cursor in the host's log, and pulls 256 conversations in each request, four requests
at a time.

`pull-each.patch` makes one request for each conversation. It allows 256 at a time, so that round trips
alone would permit about 3,000 a second. It keeps the cursor and the listing, and requests of one round
still share a frame. Both favour it: without a cursor, a follower would have to ask about every
conversation that it holds, changed or not. Here all have changed, so the cursor's gain is not measured.

[benchmarks/variants](../benchmarks/variants/README.md) has the commands, the machine and its noise.
Each cell lists three runs in order.

`small-backfill`: two domains each lack 5 versions of 5,000 conversations, through 100 Mbit/s, while
their host serves 100 live actions/s.

| | Bulk pulls | A request each |
|---|---|---|
| Caught up, s | 6.9, 6.5, 6.8 | 11.3, 10.0, 18.3 |
| Server CPU until then, s | 8.5, 7.3, 8.5 | 13.9, 13.3, 19.5 |
| Relay CPU, s | 0.6, 0.6, 0.7 | 1.2, 1.2, 1.8 |
| Relay MB | 8.8, 8.6, 8.7 | 11.5, 11.4, 12.3 |
| Live delivered p99 meanwhile, ms | 66, 66, 66 | 64, 63, 85 |

CPU and bytes include the live load, which runs for longer in a longer phase.

## The choice

Bulk pulls stay: in the quietest pair of runs they finish in 65% of the time, on 55% of the CPU. A
request for each conversation makes each answer a sealed frame of its own, with a closing part.

The gap is smaller than the 256-fold difference in requests suggests, and live traffic is as well off
either way, since both are paced. Neither side comes near the link: the product moves 8.7 MB in 6.8 s, a
tenth of it. So something else bounds a short backfill, perhaps the pacer's slow start, the listing's
pages or code that is not yet compiled. We did not find out which.

## Timeouts that counted many times

After a whole domain restarted, a few readers sometimes waited 12-22 s, where the rest had everything in 10. It showed in one of nine restarts on
an idle machine, never in a recorded one, and in none of 200 simulated ones. We first suspected the start-up drill, and then the clients' redialling.

Reading `Pulls` gave another suspect. Its patience doubled for each request that timed out, and sixteen may be on their way at once. A simulated burst of loss,
moved frame by frame through a catch-up, confirmed the flaw: after 2.6 s of loss the last conversation came 17.7 s later, because other traffic kept the link up
and nothing else asked again. Requests that were sent together now count once, and the same case takes 0.4 s. `LostPullsTest` keeps it.

Whether that was the cause of the slow restarts is not shown. Conversations that are open only on a follower node are pulled as backfill, with its 2 s of patience, and
the same burst still costs them 5 s.
