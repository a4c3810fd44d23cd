# Log files, and copying a store

## Segments

A sync is cheapest when it changes no metadata, so segments are filled with zeros once and then reused.
Reuse leaves old records with good checksums behind, so each segment has a random salt that its records
repeat.

Raft sometimes replaces a suffix of the log. Cutting files would need a sync before the next append, so a
record simply replaces all earlier ones with its index or higher. That has a trap: if damage hides a
replacement at the end of one segment, the next would be joined to entries that it does not follow. Each
header therefore names the exact salt and offset that it continues.

After a crash, a later sector can survive an earlier one. Writing on at the break could bring that stale record
back to life, so every start begins a new segment. We first left the old one at its full size, and compacted
only after a flush. A node that restarted often would then have grown by 4 MB a start. Now the old tail is truncated, and
compaction is tried whenever the store settles.

Damage in the middle cuts the log there. That is safe only because the node is then unproven, like any old
disk. A lone node must tell damage from a torn write: each record carries the commit index, and an intact one
beyond the break that shows a later commit proves loss.

## Copying a store

| Option | For | Against |
|---|---|---|
| RocksDB checkpoint files | Hardly any CPU | Copies damage unread; cannot be simulated; a backup would be tied to RocksDB |
| Rows from a frozen view (chosen) | Checks every block; one format for rebuilds, backups and the simulation | Costs the donor CPU |

Only rows were built. The stream is cut at any byte, so a row may be larger than a message.

One run, in the harness of `log-on-microraft.md`, at a load average of 53-59: 10 million rows of 300 bytes, with
300 entries/s of 4 KB throughout.

| | Before | During the 59 s rebuild |
|---|---|---|
| Leader p50 / p99 | 1.3 / 7.6 ms | 1.5 / 11.6 ms |
| Longest gap between commits | 21 ms | 58 ms |
| Leader CPU | 18% | 18% |
| Donor CPU | 12% | 48% |

That is 52 MB/s, so 30 GB would take ten minutes, during which the domain has no spare node. If stores grow
that large, copying files is the next thing to try.

## A full disk

On a 200 MB tmpfs filled to the last byte under load, the node failed while preallocating a segment, then
could not reopen RocksDB, and said so. It was killed and restarted in that state. It served again 1.8 s after
space was freed, and the other two never paused for more than 43 ms. A file system whose fsync fails has not
been tried.
