# Opening a long conversation after a restart

## The problem

`own/long-history.json` opens a conversation of a million versions: 1,057,000 items in 10,000 messages,
and 1.75 MB of content. Just after a restart that took 410-790 ms, against a target of 200. We restarted
a copy of that run's data with timers in the path. All times here are from a machine with a load of
35-55 on 32 cores, so they are perhaps twice what a quiet one gives.

| Where | First | At the end |
|---|---|---|
| Load the saved document | 78-161 ms | 15-43 ms |
| A follower reads its first block, mostly linking zstd | 385-620 ms | 34 ms |
| Encode the content | 145-230 ms | 97-162 ms, before runs were written by hand |
| The host's saved document was behind by | 110,000 versions | 15,000-32,000, replayed from the log at the start |

## What we did

**Messages stay packed.** A saved message is bytes until something looks inside, and a resting one also
holds its encoded runs. Loading reads 10,000 headers.

We expected that to remove the encoding too, and the scenario got no faster: 523-1,166 ms. A profile
showed why. Most of the text is in messages that were being typed in to the end, so they are not at rest
and must be unpacked and encoded. Storing their runs would not help, since the versions after the save
change them.

**A node rehearses.** A log of class loading showed the largest step, which we had not suspected: the
first use of zstd unpacks a library and links it through the foreign-function API, for about 350 ms, on
the loop. A thread now writes, compresses, replays, saves and opens a made-up conversation while the
node starts.

**The end of a rush stores the document.** It was stored at most every 20 s, and only along with a
block, so it stayed far behind once the typing stopped.

**Runs are found and written by stretches**, without a call for each item or a builder for each run.

**The client fills leaves in order** instead of inserting into a tree. Its load was also what delayed
the bystanders of `own/large-messages.json` while large documents opened: the load tool's own schedule
lag was 573 ms at p99, and a node's profile had three samples in admission.

## Result

The copy, restarted twice on 16 free cores and opened through the Java client, from the request until the
document is loaded:

| First open on a node | Host | Follower |
|---|---|---|
| By a client that has loaded such a document before | 110, 121, 92, 120 ms | 142, 187, 136, 175 ms |
| By a client that has just started | 197, 160 ms | 281, 248 ms |
| Later opens | 56-69 ms | 53-60 ms |

The scenario itself was run only on crowded cores, and there it got no better: 968-1,467 ms at a load of
90, against 592-794 ms at the start at a load of about 40. We put that down to the crowding, and have
not shown it. The scenario's clients are cold too.

## Not tried

Packing each leaf apart, so that a large message in use is unpacked only where it is edited.

One later run had ten cores to itself: 458 ms on the cold host, 197 ms on a cold follower and 46 ms once loaded.

## Second look: the client is what is left

`ColdOpenBenchmark` (in `load`'s tests; its arguments are a folder and a number of restarts) fills the same kind of history
in about two minutes, keeps it, and then takes 25 s a restart. All times below are from eight shared cores of a machine
with a load of 17-44. With timers in the path:

| Step of a first open | Before | After |
|---|---|---|
| Read and load the saved document | 6-26 ms | 11-12 ms |
| Wait for the barrier, mostly for a sibling that is itself encoding | 3-72 ms | 2-23 ms |
| Unpack and encode | 48-100 ms | 7-11 ms |
| The Java client builds its document, the first time in its JVM | 149-180 ms | unchanged |
| The same, later | 40-70 ms | unchanged |

Above we said that storing the runs of the messages in use would not help. That was true only while the saved document was
behind. **A save after the typing has stopped now stores every message's runs.** It takes about twice as long, so a busy
document's saves do not. If the last save was a busy one and too few versions followed to be worth another, the open is as slow as before.

Old and new by turns, three times each. The benchmark opens through three nodes on one client thread, so this is the first to finish:

| ms | Old | New |
|---|---|---|
| Host, by a client that has loaded it before | 172, 323, 362 | 190, 208, 240 |
| Follower, by such a client (first restart) | 268, 299, 282 | 142, 225, 297 |
| Follower, by such a client (second restart) | 377, 342, 362 | 268, 309, 262 |
| Host, by a JVM that has just started | 526, 940, 576 | 533, 740, 513 |
| Loaded already | 94-168 | 74-171 |

**The target is still missed.** The scenario gave 664 ms on the host and 519 on the follower before, and 603 and 439 after: one
run each, the second beside a build. In those phases the load tool used 2-2.8 CPU-seconds for three opens.

Two changes to the client failed. Giving each leaf its room at once gained nothing, and filling leaves from one buffer gained
about 15%, within the noise. Of a cold 90 ms in a JVM of its own, protobuf's parse of 59,000 runs takes 26. What we would try next is to
leave a client's messages encoded until they are read, as a server does.

## Third look: a client's messages stay encoded

A client now reads the messages' headers, checks every run, and keeps each message's bytes until it is read or edited (`EncodedItems`).
Putting off the check too would be quicker still, but a bad snapshot would then fail inside some later read. Its content is encoded again from the trees,
not echoed, so the load tool's final hash tests as much as before. The reader is the canonical one, so unknown fields in a snapshot are now an error.

A document of a million edits (1.67 MB) in a JVM of its own, in CPU time, three runs:

| ms | Old | New |
|---|---|---|
| First load | 91-104 | 22-28 |
| First load, and reading all its text | 115-134 | 96-99 |
| Fifth load | 19-33 | 4-7 |
| Fifth load, and reading all its text | 30-45 | 22-27 |

So most of the gain is work put off. A large message pays its share at its first read or edit.

`own/long-history.json`, once, on eight cores of a machine with a load of about 25: the slowest open took **182 ms on the cold host, 151 on the
cold follower** and 35 once loaded, where the last run had 603 and 439. The machine was also less busy than then.

`ColdOpenBenchmark` now also reports the time until all the text has been read. Two restarts each, by turns, three opens a restart:

| ms until loaded, and until read | Old | New |
|---|---|---|
| Host, by a JVM that has just started | 385-626, and 417-645 | 370-434, and 445-475 (one restart) |
| Host, by the JVM that filled it | | 120-147, and 163-219 (one restart) |
| Follower | 154-248, and 173-270 | 108-207, and 127-230 |
| Loaded already | 29-186, and 43-206 | 20-70, and 40-104 |

The target holds in the scenario, narrowly. It does not hold for a JVM's very first connection, nor always if reading every message counts.

Three later runs, on a machine that was about 1.7 times slower, did not repeat that result: 254, 291 and 297 ms on the cold host, and 187, 242 and 163 on a cold
follower. So the target holds only for a loaded conversation, or on a quick machine.
