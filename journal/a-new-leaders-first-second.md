# A new leader's first second

About 40% of all samples touch the largest domain: as their host, their typist's or their reader's. So the p99 of a phase with a
failover is nearly the time until the new leader has everything flowing, less a little. With [its clients gone](leader-without-clients.md),
what remained was noticing, meeting the peers, fetching what was missed, and cold code.

Runs on this page shared a machine at load averages of 20-45. To beat that noise, most comparisons are *within* one run: six equal
domains at 2,000 keystrokes/s, every other one with the change, each leader paused in turn, and a second run with the halves swapped.
The figure is the p99 of the 2 s after each pause.

## Noticing

We had assumed that a killed process closes its sockets at once. It first unmaps its heap, 262,144 small pages, and the kill took
240-380 ms. So a kill was noticed hardly sooner than a pause.

While entries flow, a follower hears its leader every few milliseconds, and 0.4 s of silence is far more than it needs. The leader
now says when its log is growing, sends heartbeats every 50 ms then, and is missed after 0.2 s, or three times its longest
recent silence. In four runs at load averages of up to 45, there was no election but those that a fault caused.

One pause still took 0.7 s. The other follower had lately restarted, had counted its own stalls as the leader's silences, and
refused the pre-vote. Its patience now delays only its own campaign.

A freeze of the whole machine for 0.6 s then deposed a leader in a test. A node knew that it had been frozen only if its timer rang over 100 ms late,
so a freeze about as long as its patience went unnoticed; the old timings had hidden that by luck. Trying more lengths showed the same in the client.
Both now time the last 100 ms of a wait apart.

The risk is a leader that is only slow. On cores shared about twice over, stale-400k.json changed every domain's leader once or twice. So we logged each silence that
would have started a campaign, at a load average of 45: one in stale.json, by 6 ms, and none in stale-400k.json.

Separate machines showed more. A domain at 18,800 edits/s changed its leader 25 times, and the 200 domains about 60 times in their set-up. Deposing a leader
that is short of time only gives the same work to a colder one, so a leader whose loop has been over 85% busy now asks for the full 0.75 s. Those two runs were not repeated. In
twelve runs of stale.json on eight-core machines, two still had an election that no fault caused.

Shenandoah's heap can have huge pages, and its kills took 160-180 ms, against 240-300 for ZGC in the same run. It used the same CPU, or 8%
more in its generational mode, and its p99 after a kill was no lower (277-354 ms against 239-325), so ZGC stays. The same run showed huge pages
for compiled code alone to save 4% of the CPU, and that was kept.

## What the old leader missed

A host kept nothing for its followers. A new leader listed what had changed and pulled it, in whole blocks: two more round trips.
Hosts now keep their pushes until they are confirmed, for 3 s at most, and send again those made since the peer fell silent. A longer absence
still costs the host nothing.

Two bugs had hidden here, both costing only time. The pushes that a new leader kept for peers that it had yet to meet held empty
segments, because nobody was reachable when they were encoded. And what a peer sent along with its hello overtook it, through the relay's
jitter, and was dropped as a stranger's.

## Cold code

A follower has never run a leader's code. In a new leader's first 0.7 s its loop was busy for 0.6 s: 30% of that in the interpreter and 14%
loading and linking classes.

The JDK's ahead-of-time cache was not tried: it needs a training run for each build and JDK, and holds no compiled code. Instead a node
plays a small simulated failover as it starts, at low priority. That takes about 4 CPU-seconds. We nearly took it out, because single
runs with and without it showed nothing. Within one run it was plain:

| | p99 after each of six pauses, ms |
|---|---|
| Without the drill | 1,065, 994, 886, 1,445, 954, 923 |
| **With it** | 666, 508, 496, 568, 502, 500 |

## Not waiting for hellos

A sealed frame needs no handshake, only the peer's signer info, and a follower already has that from checking signatures. We feared that
opening live pushes before the resent ones arrived would start a pull for every gap, and cost more than it saved. It did not (a quieter moment than above):

| A new leader | p99 after each of six pauses, ms |
|---|---|
| Waits for each peer's hello | 378, 407, 324, 424, 364, 383 |
| **Starts with the signers in memory** | 345, 302, 288, 307, 314, 339 |

What is left is 200 ms to notice, 25 to elect, and the relay's round trip.
