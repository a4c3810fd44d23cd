# Spending one run

We could rent 440 core-hours, and a full run of `federation.json` takes about 300.

| Use | Core-hours |
|---|---|
| Four rehearsals, of 12 to 200 domains | 47 |
| Starting 824 cores, and three starts lost to [a crash](two-copies-of-zstd.md) | 75 |
| The full typing, to 130 s into `peak` | 102 |
| Shrinking to 580 cores, and a start lost to a mistyped heap size | 26 |
| `--typists 0.5`, to the end | 186 |

## Going on, or starting again

At the full typing [domain 0 fell behind](spare-cores.md) in the warm-up. Going on would have given every phase at the full load. But latencies and promises
come only from the check at the end, and a return that misses its deadline lasts 600 s, which we could not pay for. We stopped, and ran what was sure to finish. It finished with
four core-hours left. So 0.5 is the largest load that was tried and held, not the limit, and `backfill.json` was not repeated.

A way to end a run early and still check it would have kept the full load's figures.

## What we would do differently

- Start all 600 nodes on a few machines before renting the rest. A fault of one start in 600 shows in no smaller rehearsal.
- Give the machines back before looking for a cause. Each guess cost a minute of 824 cores.
- Rehearse the largest domain with conversations of twelve members. Pairs flattered it.

## Connections that timed out in set-up

An earlier run counted 46,893 of these, and the rehearsal with 199 peers 55,555. The load tool opened 64 connections to every host at once: 3,200 handshakes
on a worker that tended 50 hosts. Each now waits for the one before. The whole last run counted 1,303, with four to six hosts a worker.

## Left open

- Nodes asked about 280 clients a second to move, through the whole run. We suspect that `Balance` chases the noise of shared machines.
- The median delivery took 164 ms at 62% busy, against 116 in the run at a fifth of the typing. We did not split that by hop.
- With 17,300 clients and a limit of 20,000 open files, workers failed to open a socket 23 times.
