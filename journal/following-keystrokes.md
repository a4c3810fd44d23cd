# Following keystrokes through every process

## The problem

`giant-federation.json` had a p99 of 41 s, and the report could not say why. Every stage's histogram looked quick. A stage counts what passes it, so a keystroke that waited
between two stages, at a stand-in or in its own client was in none. Only the logs showed that starved machines of the rig were much of it. And the workers' clocks agreed only within 108 to 803 ms.

## Marks, joined afterwards

Each process marks a sample of deltas at 17 probes. Its supervisor puts the marks on the run's clock, and the merge walks them backwards from the viewer.
Each part is the time between two marks, so the parts add up whatever happened, and a wait that nobody thought of shows in the part around it.

| Choice | Taken | The other way |
|---|---|---|
| Which deltas | A hash of writer and number. | A flag in the delta would change signed bytes. A flag beside it would have to cross five kinds of message, and earlier releases. |
| Finding them in history | The probe reads each entry's writer and number. | Choosing by version needs no reading, but a delta has no version on its way in. Two independent samples would meet in one of N². |
| Which viewers | About six for each domain, by a hash of delta and address, and weighted. A gateway has fewer viewers than its domain, so it follows at least those. | One keystroke of the town hall would make 20,000 marks. |
| The clients' ends | From the audit's observations, after the run. | A probe in the client would miss what arrives by a snapshot or a resume, which are the slowest. |
| Several passes of one probe | The last before the next mark. | The first would blame a dead node's lost try on whichever part came next. |
| A rig that lags | The lateness of timers that run anyway, one in 50 ms for each loop. | A ticker on each of 1,000 stand-ins' loops would itself be 10,000 wake-ups a second. |

Only the ways that were taken were built.

## Is it right, and what does it cost?

A seventh of the giant's clients on 60 domains: six nodes of three cores, 8,100 keystrokes a second, one delta in 15 or so, on a quiet 32-core machine. Three runs each, by turns.

| | Off | On |
|---|---|---|
| The nodes' CPU for a keystroke, µs | 855, 833, 764 | 776, 808, 833 |
| `delivered` p99 of all samples, ms | 106.0, 105.1, 104.0 | 104.1, 104.6, 104.8 |
| The same, from the traced ones | | 104.1, 104.4, 104.0 |
| `saved` p99: all, and traced | | 109.1 and 109.4; 109.5 and 109.2; 110.1 and 110.1 |

So the cost is below the noise of about 5%. At full size a profile of two nodes put it at 2.2% of Java's samples. Most of that was parsing whole entries of the large blocks that a backlog sends to 30 peers.
The probe now reads only their first three fields. That has not been profiled again.

At full size the traced p99 was 38 s where all samples gave 46, with 4,597 traced. A small group's p99 needs a larger share, and the table gives none for fewer than 100.

## Leaving out the rig

The first rule left out every sample that touched a lagging process. After a node's death that turned a p99 of 3,169 ms into 750, which was wrong: a client that waited two seconds to resume
was put down to its worker, and dropped if that worker was late in the same second. Now resuming and sending again count against the domain, and a sample that mostly waited for real nodes is always kept.

That errs the other way when the rig lags throughout. With the relay lagging in 98% of seconds, 20 of 4,597 samples were left, and their median was 45 s. So the table gives no such figure unless a quarter are left.

## Clocks

The old bound was half of the quickest of the last 16 exchanges, so three busy seconds set it for the whole run. The offset itself was probably much better, but nothing showed that.

Each exchange bounds the offset from both sides. Now each bound is kept, and loosened by the drift that is still possible, which earlier exchanges bound in turn. The best upper and the best lower bound need not come from the same exchange.

| Run | Bound, ms |
|---|---|
| Eight addresses on ten cores of one machine, at a load average of 120 | 0.52 |
| 34 virtual machines, of which some had half their cores stolen, before | 108 and 803 |
| The same, afterwards | 4.5 |
| `federation.json` on separate machines, with 96 clocks | 2.1 |

The aim was 3 ms, so the giant's is a miss. Of its 58 clocks the median had 1.7, and 53 stayed within 2.5. The other five were on two machines: the fullest of the workers', and a relay's that had 41% of its cores stolen.

The results of those two runs took 21 and 26 MB.
