# Copying a store as files

## The problem

A rebuild sent [rows, one slice for each round trip](log-files-and-rebuilds.md). Testers measured 29-160 MB/s, and 16 MB/s at 30 ms. It began again if either end restarted, or if 8 GB of log passed.

## The roofline

| Limit | Figure |
|---|---|
| One slice of 512 KB for each 30 ms | 17 MB/s, which is what was measured |
| Rows | The donor iterates, unpacks and encodes them, and rested two thirds of the time. The receiver sorts, flushes and compacts them again. |
| Files | Each byte is read once, encrypted once and written once. So the disk or the link should be the limit, and a plain copy shows where that lies. |
| The window | 1 GB/s at 30 ms needs 30 MB on the way. A connection drops messages beyond 32 MB. |
| One TCP connection | Linux's default send buffer of 4 MB allows about 130 MB/s at 30 ms, for a plain copy too. Our delay is a proxy, which hides that. |

## Options

| Option | Outcome |
|---|---|
| A window of rows | Not built. It mends the round trip, but not the CPU, and a view of the rows dies with the donor's process. |
| Files, from a checkpoint that the donor keeps across restarts | Not built. It needs names and expiry for checkpoints, and the longer a copy takes, the more log it needs. |
| Files, known by name, size and a fingerprint of their last 8 KB | **Chosen.** A table's end holds a random id, so any new checkpoint of the same store shows which files the receiver has. |

That one mechanism resumes after a restart of either end, renews a guest's store, and lets a long copy end with short rounds of what is new.
Two siblings share no files, so a receiver waits for a failed donor about as long as it has spent on it. A compaction of the whole store during an interruption also loses the progress.

Files were first rejected because they copy damage unread and cannot be simulated. Now the receiver has RocksDB check every block of each table. That covers the donor's disk, the wire and a torn write,
so slices need no checksums. It names a bad file to the donor, which checks its own and repairs itself. The donor also opens each checkpoint before it offers it, which shows a damaged manifest.
The simulated store cuts its rows into files at keys chosen by hash, so unchanged ranges stay the same files. Unlike real ones, those of two siblings can match.

Dumps remain for backups. Until 0.6.0 they also went to siblings on 0.3.0. A request says that it takes files, which 0.3.0 ignores, so no format gates it.
The choice of donor, and the decision to give up a log, are shared.

| Planted bug | Caught by |
|---|---|
| The simulated receiver accepts a damaged file | `RebuildTest` |
| The donor does not check a file that is named | `RebuildTest` |
| A checkpoint is offered across a change of era | `FileSupplyTest` |
| A request is answered from another checkpoint | `FileSupplyTest` |

300 seeds caught none of the four.

## Results

[Performance](figures-of-earlier-releases.md#rebuilding-a-node) has the method. Each figure is one run, in seconds, at round trips of 0 and 30 ms.

| Machine | Store | Rows | Files, one slice at a time | Files, with the window | Plain copy |
|---|---|---|---|---|---|
| 32 quiet cores | 1 GB | 15.1; 78.5 | | 1.97; 2.89 | 0.91; 0.77 |
| The same | 10 GB | Not run | | 21.8; 20.0 | 15.5; 16.0 |
| 4 cores of a busy machine | 1 GB | | 7.2; 65.1, with a quarter of the typing | 4.2; 3.9 | 2.8; 2.6 |

So files alone do nothing for a long link, and the window is worth about 1.7 times even on a short one.
At 10 GB the goal of 70% is met, but partly because the plain copy slows from over 1.1 GB/s to 0.64. Ours stays near 0.5 GB/s at both sizes, so it would miss the goal on a faster disk, as it does at 1 GB.
We did not find out which step holds it there. On the busy machine no thread was full: the two loops were at 52% and 43%. A new JVM, the checkpoint and the window's growth cost about a second: 200 MB took 1.4 s there.

On real processes, a receiver that was killed at 678 of 3,000 MB was next seen at 741, and after its donor was killed at 1,015 it went on from there.
An earlier try, on overloaded cores, had the donor away for 19 s and took 46 s in all. It may have changed donors.

The donor first gave its worker the whole window. In one seed its disk was slow, and its next life waited over a minute behind reads that nobody wanted. It now gives eight at a time.
The table's runs came before that change.

## Second look: the donor's loop

We took the miss at 1 GB for a fixed cost. Watching the files grow showed a steady 0.6 GB/s after the first 0.1 s, or 0.3 s at 30 ms. Each figure is one run of 1 GB on 32 quiet cores, in seconds. The plain copy took 0.85 to 0.95.

| Change, each on top of the last | 0 ms | 30 ms |
|---|---|---|
| None | 1.92 | 2.89, from above |
| The donor keeps a table open, so that the kernel reads ahead | 1.90 | |
| The receiver checks a table while it syncs (`check-while-syncing.patch`, not kept) | 2.00 | 2.28 |
| A quarter of the syncs, and a window that bears a longer queue (not kept) | 1.92 | 2.43 |

None of them gains anything that these runs can show. The second guess was tempting, since the plain copy's time and the checks' added up to ours at both sizes.
**The donor's loop is the limit.** It was 87% busy, of which typing is about 27 points, and the receiver's was at 70%. Each copies and encrypts every byte, for about 1.2 s a GB, which alone is longer than the plain copy.
To meet the goal on a fast disk, a copy needs connections and threads of its own, and at least two. That was not built.

## Third look: a profile, and no change

One rebuild of 1 GB with almost no typing, on three busy cores, sampled by CPU time. In seconds:

| Thread | In all | Of that |
|---|---|---|
| The donor's loop | 0.63 | The socket 0.16, copying bytes 0.10, TLS 0.07 |
| The donor's reader | 1.14 | `pread` of tables that are not cached 1.09 |
| The receiver's loop, in a new JVM | 0.74 | The socket 0.11, TLS 0.11. Much of the rest is its start. |
| The receiver's two workers | 0.53 | Writing 0.15, checking 0.12, syncing 0.08 |

So encryption is small, and **here the reader was busier than the loop**. That casts doubt on the last section, whose machine was another. Encoding slices off the loop could save a tenth of a second at most, and was not built.

The goal allows 1.3 s beside a plain copy of 0.91. The checkpoint and the window's growth take 0.1 s, and checking a store that is one table another 0.12 after its last byte.
So the floor of this design is about 1.13 s, or 80%, and it needs reading, sending and writing each to match the plain copy. We are at 1.92 s.
Several readers and connections would be a new mechanism in the path that moves every shard. The miss costs 0.6 s at 1 GB, so it was left out of this release.

## What it costs

- A copy may hold 30 MB of memory at each end. The window shrinks once slices queue, so copies that share a disk hold less each.
- A checkpoint keeps tables that a compaction has replaced, until a minute after the last request.
- The donor no longer rests, and its loop encrypts all that it sends.
- Space that deleted rows still take is copied too, as after a split.
