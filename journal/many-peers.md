# A leader with 199 peers

Single runs on the virtual machines of [0.1.0's runs](first-release-on-separate-machines.md).

## The problem

In the first run of `federation.json --typists 0.2`, killing the incident's one-core leader froze that conversation for 13 s,
although the election took 0.7 s. Keystrokes typed in the 1st second and in the 12th arrived together.

`own/failover-wide.json` gives one domain that load and leaves 159 others nearly idle, so it needs a
third of the cores and five minutes. The longest wait for a delivery, after each of its two kills:

| Code | First kill | Second |
|---|---|---|
| 69a23e1 | 71 s | 25 s, cut short by the end of typing |
| d2447fd: backlogs share the pace, and [a new leader's first second](a-new-leaders-first-second.md) | 8.1 s | 60 s |
| 4a43b47: certificates checked ahead, and a backlog gains on its own typing | 3.9 s | 4.7 s |

Each line holds several changes, so none can be given its share. In the last run one `saved` still took 9.6 s. The second run of
`federation.json --typists 0.2`, on e76b2a4, had a longest wait of 4.6 s where the first had 14.2.

## Backlogs starved the answers

After 2.4 s without a host, a typist at 6.7 keys a second has a backlog, which the host admits at the pace of bulk traffic.
Backlogs came before every bulk job, and could take the whole pace. A member that had missed one push then got
neither its listing nor its pull, and so could show nothing that was pushed later. `BulkTest` shows it: urgent jobs got no bytes at all.
They are now owed as many as backlogs spend.

We took that for the whole cause, and the second kill showed otherwise. The leader was saturated for 30 s. When
typing stopped it was half idle, yet saving took 28 s more. The pacer cannot tell a queue on the link from one on
a full core, and had evidently cut its rate to less than what was being typed. Each keystroke now lets two of its writer's backlog through, whatever the pace.
Giving a starved backlog a free slice each second was considered and not built: on a slow link it would queue ahead of live edits.

## Certificates

A follower never judges its peers' certificates, so a new leader validated 159 chains, in cold code, while their greetings waited.
That was 14% of its loop's samples in the first ten seconds, and the last chain was done only then. Peers that it had not
answered counted as unreachable, and each change of that list was sent to every client concerned. Every node now checks stored signers in the background.
The key agreements are still made on demand.

## Quiet links

A host repeated its last push after one timeout, about 130 ms, but a follower confirms only once a second. On a link with a few pushes
a second, most were therefore sent four times. Such repeats now have a ration of 50 a second for each leader, which a dozen links never
reach; past it, a push whose copies were all lost waits 1.4 s instead. Links that report bursts of loss are exempt.

With 40 quiet links `ManyPeersTest` counts 6,132 frames without the ration, and under 4,800 with it, for 3,200 needed. We expected
a third fewer bytes and a tenth less CPU. In `failover-wide.json` bytes fell by 4% and CPU not at all, because few of its leaders
want more than the ration.

## Where a core goes

The one-core leader of domain 6, at 1,770 edits/s and 200 domains:

| Use | Share of the core |
|---|---|
| The JVM | 0.35, of which the loop has 0.30 |
| The network's tunnel, the machine's agent and the kernel | 0.35 |
| Taken by the machine's host | 0.15 |

Outside the JVM the cost follows packets. The leader of domain 199, with a fifth of the edits, used as much
CPU as this one, because a quiet leader makes more and smaller rounds: domain 100's made 167 a second, against 49. Delivering from the relay every 3 ms instead of 1
would save packets. We did not, because it adds to every keystroke's time on real networks to suit a tunnel.

## The largest domain on four cores

`own/large-domain.json`, on d2447fd, with the three nodes of domain 0 on four cores each:

| Edits/s | p99 | The leader's cores |
|---|---|---|
| 9,400 | 74 ms | 0.64 |
| 14,100 | 97 ms | 0.80 |
| 18,800 | Fell behind, by over two minutes | 1.43 |

At the full load the first leader was deposed after 10 s, and the domain went through 26 terms, each of which moved thousands of clients.
It recovered 20 s after the typing stopped, with nothing lost. Once it was behind, a sixth of two nodes' samples went on
searching the list of conversations being fetched, once for each open one. That is now a map (e76b2a4), but the run was not repeated.
An overloaded leader should shed load and keep its term; nothing does that yet. [The next look](largest-domain.md) found other limits.
