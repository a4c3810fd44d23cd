# Each part, timed alone

These figures stood in the manual until 0.2.0. Most are of release 0.1.0, and each section says which.
[benchmarks/README.md](../benchmarks/README.md) has the commands that repeat them.

## Documents

These figures are of release 0.1.0: CPU time on one thread of a busy, shared AMD EPYC machine, with JDK 25 and a node's JVM options. Each
range covers the medians of three runs. The first four rows take turns among 500 small conversations,
with typing, deleting, pasting, formatting and replying. The rest insert single characters into one
message.

| Work | Time | Allocated |
|---|---|---|
| Parse an entry | 0.3 µs | 0.5 kB |
| The host parses and orders a keystroke | 1.5-2.1 µs | 1.5 kB |
| A follower parses, chains and replays it | 1.3-1.6 µs | 1.1 kB |
| A client applies it | 0.3 µs | 0.1 kB |
| Replay with 300 writers in 100,000 items, 200 versions behind | 1.6-2.1 µs | 0.8 kB |
| The same, 2,000 behind | 4.6-6.5 µs | 0.9 kB |
| Replay 20 interleaved backlogs, 40,000 behind, for each delta | 1.8-2.3 µs | 0.9 kB |
| The same, 400,000 behind | 2.8-4.3 µs | 1.1 kB |
| Order one delta of 2,000 edits, 40,000 behind ¹ | 1.1 ms | 1.6 MB |
| A client applies a change to 200,000 items, with nothing unsaved | 0.4-0.5 µs | 0.1 kB |
| The same, with 1,400 unsaved edits | 0.7-1.0 µs | 0.2 kB |
| Save 1,000,000 versions (5 MB) ¹ | 17-23 ms | 14 MB |
| Load and unpack them ¹ | 13-20 ms | 26 MB |
| Encode their content ¹ | 4-5 ms | 8 MB |

| Heap ¹ | Server | Client |
|---|---|---|
| 1,000 characters from one delta | 3.0 kB | 2.4 kB |
| After 100 scattered keystrokes by others | 13.2 kB | 2.6 kB |
| After 1,000,000 | 10.4 MB | not measured |

¹ With the serial collector, which counts the heap exactly.

A loaded message stays packed as it was saved, at about half that heap, until something reads or edits
inside it. In a conversation of 32,768 items or more, saving also packs each message that has had no
insert for 4,096 versions, together with its part of the content. Later saves and snapshots copy those
bytes.

A client checks all of a snapshot as it loads, and leaves each message encoded until it is read or edited.
The client's rows above are for messages that have been read.

## The HTTP API

A node has one loop, which a call shares with everyone's keystrokes. Each cell is the call's time in ms and,
in brackets, the longest that another connection waited meanwhile. Both are medians of nine calls, from **one run of release 0.1.0**
on twelve crowded cores of an AMD EPYC machine, with a relay that adds no delay. [The journal](first-release-calls-and-frames.md) has every call of both APIs.

| Call | 10,000 messages (2 MB) | 1,000,000 versions (1 MB) |
|---|---|---|
| Post, until saved | 12 (2) | 16 (2) |
| Read the conversation | 50 (2) | 22 (1) |
| The same, first after a restart | 144 (17) | 80 (34) |
| Read an earlier version | 45 (3) | 37 (5) |
| Export Markdown | 109 (3) | 40 (2) |
| Export the history | 33 (4) | 1,120 (5) |
| Stream every version | 194 (21) | 3,800 (17) |

Of 30,000 conversations, listing 50 took 5 ms and searching all of them 260 ms. A node's first search of them took 4 s.

## Keys and seals

Release 0.1.0, on one core of a shared, busy AMD EPYC machine, Temurin 25; medians of five seconds. The native column
is Amazon Corretto's library, which needs Linux on x86-64.
Elsewhere Lattice uses BouncyCastle and the JDK.

| Operation | Native | Portable |
|---|---|---|
| Seal and open 500 bytes | 1.7 µs | 2.2 µs |
| Drop a second copy | 0.06 µs | 0.08 µs |
| A repeated hello | 0.8 µs | 0.9 µs |
| Sign 1 leaf | 13 µs | 43 µs |
| Sign 32 leaves, with proofs | 23 µs | 49 µs |
| Check a signature | 49 µs | 118 µs |
| Check another leaf of that batch | 1.0 µs | 1.2 µs |
| Hash a password | 45 ms | 54 ms |

In a cold JVM on one core, opening a keyring with 200 roots takes 1.9-2.4 s, and meeting a new peer
about 3 ms. On all cores, generating the folders of 200 domains takes 2 s, and each command above
0.4-1.4 s.

A million versions by ten domains made an export of 72 MB, which took 14-16 s to verify, start-up included, in three runs of 0.1.0
on a shared, overloaded AMD EPYC machine.

## The relay

Release 0.1.0, over loopback on a 32-vCPU AMD EPYC VM that was busy with other work (load average 12 to 35),
with Temurin 25 and ZGC. Each run is 10 s, after 10 s of warm-up. Every frame is sent twice, and both
copies count. *Added* is the time from a node's `send` to the other's `receive`, less the injected delay.

| Shards | Domains | Frames/s of 500 B + 5 KB | Delay | TLS | Cores | Added p50 / p99, ms |
|---|---|---|---|---|---|---|
| 4 | 30 | 150,000 + 30,000 | 35 ms | no | 1.3–1.7 | 0.9–1.1 / 1.6–1.8 (three runs) |
| 4 | 30 | 150,000 + 30,000 | 35 ms | yes | 2.1 | 1.5 / 5.3 (machine saturated) |
| 4 | 30 | 150,000 + 30,000 | none | no | 1.9 | 1.4 / 2.6 |
| 8 | 50 | 625,000 + 0 | 35 ms | no | 3.4–4.2 | 1.0–1.2 / 1.7–5.0 (two runs) |
| 8 | 50 | 625,000 + 0 | 35 ms | yes | 4.7 | 1.2 / 2.0 |
| 16 | 80 | 1,250,000 + 0 | 35 ms | no | 6.7 | 1.7 / 12 (machine saturated) |
| 4 | 30 | idle | | no | 0.02 | |

Allow one shard, and a core, for each 80,000 small frames/s. That would be 32 shards for 2.5 million,
which has not been run. One domain cannot be split between shards, so pin the busiest ones apart.

## The replicated log

These are of release 0.1.0, for the log alone, with a trivial state machine: three JVMs on loopback, on a 32-core AMD EPYC
virtual machine that other work kept busy. [The journal](log-on-microraft.md) describes the runs.

| 300 entries/s of 4 KB | Leader | Follower |
|---|---|---|
| Proposed to applied, p50 / p99 | 0.9 / 3 ms | 1.1 / 4 ms |
| The same, with twelve domains on one disk | 1.0-1.1 / 5-7 ms | 1.1-1.3 / 5-9 ms |
| CPU | 16-20% of a core | 12-15% |
| CPU when idle | 0.2-0.4% | 0.2-0.4% |

Under that load an empty node rebuilt 3.1 GB (10 million rows) in 59 s. Meanwhile the leader's p99 went from
7.6 to 11.6 ms, its longest gap between commits was 58 ms, and the donor used 48% of a core.
[The next section](#an-operators-tasks) times whole nodes that rebuild as much from an empty and from an old disk.

Its own simulation passed 20,000 seeds of three nodes: 60 faults drawn for each, 156,000 bad disks, 14.7 million entries and
13.6 million barriers.

## An operator's tasks

| Domain | Holds | Runs |
|---|---|---|
| Small | 10 accounts and 14 conversations | One |
| Large | 3.1 GB: 100,000 accounts, and 70,000 conversations, one of them of 1,000,000 versions | Two |

These times are of release 0.1.0. The three nodes shared one disk and twelve cores of an AMD EPYC machine, which other work kept at a load
average of 50 to 75. A short command's time is the start of its JVM.

| Task, in seconds | Small | Large |
|---|---|---|
| `status`, `accounts` but for `list`, `replace-node`, `end-recovery` | 1.6-2.5 | 1.1-3.4 |
| `accounts list` | 2.0 | 3.2, 3.7 |
| `export` of the longest conversation | 1.8 | 4.2, 5.0 |
| `verify` of that | 2.9 | 6.6, 12 |
| `backup` | 2.1 | 23, 23 |
| `restore`, on each node | 2.4-2.7 | 14-21 |
| Stopping a node | 0.2-0.5 | 0.4-1.1 |
| Starting it, until it serves | 5.1-5.6 | 2.5-3.9 |
| The same with an empty disk | 5.4 | 45, 65 |
| The same with an old disk | 6.6 | 31, 28 |
| Starting all three, after a crash or a restore | 6.0-8.7 | 3.2-5.9 |

In the large domain, two typists on the other two nodes took turns meanwhile, about 80 keys a second in all.

| From a key until it is saved, in ms, during | p99 | Slowest |
|---|---|---|
| Nothing | 16, 22 | 24, 73 |
| A backup (the second run) | 14 | 34 |
| The rebuild of an empty disk | 23, 15 | 74, 40 |
| The rebuild of an old disk | 18, 17 | 31, 39 |
| A restart of each node in turn, the typist's included | 24, 24 | 255, 150 |

On a store of 640 MB, compaction briefly took another 568 MB. A keystroke kept about 95 bytes on each node that held it, and wrote 1.3 to 3 kB.

## One account's overload

`OverloadBenchmark` starts three domains of three nodes, with a relay that adds no delay. One account overloads its domain
in each way in turn, while six pairs type ten keys a second to and from another domain. The table has their p99 from a keystroke
to the other's document, in ms. No node stopped, and none took more than 2.2 GiB. The run shared 32 cores of an AMD EPYC machine with
the test suite. It is one run, of f42e90f.

| The account | p99 | It is answered |
|---|---|---|
| Does nothing | 52 | |
| Posts 2,450 messages of 200 kB to a host that is down | 60 | 133 are held. Another account's 400 posts all succeed. |
| Leaves 3,000 streams unread, over 200 posts of 50 kB | 83 | |
| The same on ten conversations, over 2,000 posts | 64 | |
| The first with WebSockets | 57 | |
| Leaves 1,000 bodies unfinished at 3 MB | 337 | |
| Writes 1,300 conversations of 10 MB | 126 | All are saved, at 13 MB a second over three nodes. |
| Follows each, on each node | 101 | Six streams a node; the rest get 503. |
| Opens each, on each node, and reads nothing | 106 | |
| Opens one of them 1,300 times | 12 | |
| Downloads each at once, and reads nothing | 468 | 142 begin; the rest get 503. |
| Exports one 1,300 times, and reads nothing | 23 | 226 begin. |
| Asks for an earlier version of each at once | 93 | 108 begin. |
| Lists its inbox 1,300 times at once | 83 | 24 are answered. |
| Makes 1,300 searches at once | 21 | 21 are answered. |
| Posts a word to each, 200 at a time | 30 | About half get 503. |

## The web app

The goal is that typing shows within 50 ms and scrolling stays smooth. **Under `hot.json`'s load typing meets it at p99, and scrolling
misses frames.** *Typing* is from the browser receiving a key until the page has drawn the next frame. *Scrolling* is the time between
frames, which is 17 ms at best.

| p50 / p90 / p99, ms | 0.2.0, one run | 0.1.0, three runs: p99 |
|---|---|---|
| **300 editors, 2,000 deltas/s** | | |
| Typing in the shared message, first minute | 18 / 27 / 37 | 31, 52, 100 |
| Second minute | 18 / 27 / 43 | 40, 60, 37 |
| Typing in a reply | 17 / 25 / 31 | 30, 31, 63 |
| Scrolling the shared message | 17 / 33 / 33 | 33, 50, 83 |
| Scrolling the replies | 33 / 33 / 33 | 33, 34, 33 |
| **10,000 messages** | | |
| Typing | | 21, 26, 68 |
| Scrolling at 12,000 px/s | | 17, 17, 33 |
| From reload to shown, median | | 228, 216, 217 |

The figures are from `npm run measure`: headless Chromium 156 without a GPU, sharing a 32-core AMD EPYC machine with nine nodes, the editors and
other work. 0.2.0 had all its cores, at a load average of 32-36, and [0.1.0](first-release-calls-and-frames.md#the-web-app) had 10 or 12,
so the columns do not compare closely. The editors are on three domains, and do not read.

## Replayed vectors and traces

| File | Edits | Result |
|---|---|---|
| 2,000 vectors whose answers are Apache Wave's | 7,874 | All match |
| `friendsforever`, two agents | 26,078 | Matches |
| `seph-blog1` | 137,154 | Matches |
| `sveltecomponent` | 18,335 | Matches |

The three traces are by Joseph Gentle and contributors. None of these files is part of the project.
