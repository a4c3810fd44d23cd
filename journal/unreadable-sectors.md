# A read that fails

## The problem

With 4 KiB of a log or table file returning `EIO`, a node reopened its files every second, for ever. The code knew two
failures, a wrong checksum and "may pass, like a full disk", and every I/O error was the second. The simulation could not
find it: its disks flipped bits and failed writes, but never failed a read.

## Options

| Option | Outcome |
|---|---|
| Read a bad sector of the log as zeros, and cut the log there | Cheapest: no store is copied. But errors that pass, such as a storage network's, would cut all three logs at once and lose confirmed entries. Not built. |
| Treat a failed read as damage | After the same passing error all three would wait for each other's store until restarted. Not built. |
| **Rebuild, give up nothing until a sibling sends, and try the node's own files again after 10 s without one** | Chosen. An unreadable log file is emptied only after the whole store has arrived, and only if it still cannot be read. |

The price is a whole copy of the store for one sector of the log.

## What the simulation added

Our first version answered probes with term 0 while it could not read its state file. The check that a disk's term never goes
back caught that at seed 1251, and in the story in which all three disks fail for a while. Such a node now reports nothing until it has a new file.

A sector can refuse writes too. A blank segment was read only as far as its header, and reused after each reopening, so its
first write would have failed for ever. Blank segments are now made anew at each opening.

`benchmarks/disk/unreadable-sector` does it to a real node: it served again after 2-3 s for a segment, a table and the state file.
