# Power cuts under a split domain

**The question:** does a split domain lose anything saved when its machines drop their unsynced writes, are cut off one way or both, get slow disks and come back empty?
One machine cannot answer it, since killing a process keeps the page cache. Eight small ones can: six for the domain's nodes, one for its peers and the relay, and one for the clients.

## The run

9a5246fa played `own/power-cuts.json --nodes 0=6 --shards 0=4 --homes 0=2` with `--record`: 1,209 clients and 1,640 keystrokes a second for 470 s. Each of domain 0's nodes had a virtual machine of two cores,
and led one of its six shards. A power cut killed the node without closing its connections, and dropped what it had not synced. The machine's memory outlived that, so we deleted the restart proofs ourselves.

**Nothing saved was lost.** The load tool's five promises held for all 717,061 deltas. The independent checker passed too, with 257,096 checks that a held edit survived. Leaps, refusals, tokens, inboxes and search were not in the record.

| At, s | Fault | Longest `saved` |
|---|---|---|
| 25, 50 | One node loses power for 5 s | 0.6 s, 0.8 s |
| 75 | Two lose it together for 8 s | 16.4 s |
| 104 | One loses it silently, behind a partition, for 9 s | 1.5 s |
| 135 | One is cut off from its siblings for 14 s | 1.2 s |
| 158 | One can hear them, and not speak | 2.9 s |
| 180 | One can speak, and not hear | 2.5 s |
| 202 | Three are cut off from the other three for 16 s, and clients reach all | **17.6 s** |
| 230 | One's disk does 20 operations a second, and it then loses power | 0.6 s |
| 280, 315 | One loses power, and comes back empty | 1.0 s, 0.7 s |
| 355, 400 | All six lose power for 5 s | 27 s, 24 s |

The waits are the worker's, for each 5 s. It is one run.

Two nodes that fail together leave some shards with one replica, so those wait for a JVM's start. With three against three each shard keeps a majority, but presumably no node reaches all of those.
A client has one connection, so some of its edits wait for the partition's end wherever it goes. We did not try to improve that.

## What went wrong

The first try never began, since nobody had run `lattice found`. The load tool does that only for nodes that it supervises, and its page now says so.
Both tries together cost 5 core-hours.
