# The active format, and upgrades that roll

## Problem

An upgrade stopped all three nodes, and the way back was a backup. [unlike-releases-in-one-domain](unlike-releases-in-one-domain.md) chose that because 0.1.0 and 0.2.0 spoke different federation protocols.
0.4.0 keeps protocol 2, so that reason is gone. The hard constraint is that 0.3.0 cannot be changed: whatever keeps it from raised data must be a check that it already makes.

## What says which format is active

| Option | Verdict |
|---|---|
| A row, written by an ordinary command in the old format | A node that goes back between the operator's check and the commit applies that command, ignores the row, and may lead on in the old format beside siblings that have moved on. |
| **The highest format of any applied entry** | Chosen. Finishing is the leader writing its next entry in format 4. 0.3.0 stops at that entry, before it has applied it. There is no row to get out of step. |

The command that asks the leader for it is an empty write of rows with one more field. A new kind of command was the first idea, and would have been fatal: a leader that had just gone back logs kinds that it does not know, and every node then fails on that entry for ever.

## What keeps 0.3.0 from a raised store

The log alone is not enough, since a flushed store, a rebuild and a backup all carry state without entries.

| Option | Verdict |
|---|---|
| Raise the numbers in `owner` and in a backup's first line | Two more places to write, outside the store's order of writes, and neither covers a rebuild. |
| Raise the siblings' protocol or the log's envelope after the finish | Keeps an old node out, but not off its own disk. |
| Rely on notes, at which 0.3.0 stops | The leader sends one every 2 s. A small rebuild is quicker, and the node would serve in between. |
| **The format byte of the store's mark, and a dump's preamble** | Chosen. 0.3.0 checks both. The mark is written before the first row of the new format, and a crash keeps a prefix of the writes. One change covers the disk, rebuilds and backups. |

A conversation's row keeps format 3, since its meaning has not changed.

## Knowing that every node is new

0.3.0 ignores a note that it does not know, so silence means old, down or rebuilding, and all three refuse the finish. That question was the first use of `NodeCalls`, the one typed call between nodes.
It repeats a question until the asker has what it wants, and has no errors of its own: a node that cannot answer says nothing. The two older question protocols now use it too, with their notes translated at the wire.

## What it costs, and what was missed

- Every change of what an entry does, and every new row that 0.3.0 would misread, needs a gate. A third of the simulation's seeds begin at format 3 and try to finish at random moments.
- [system-tests](system-tests.md) has the test beside real 0.3.0 nodes. Under its light load the longest wait in any step was 0.35 s. It has not been timed under the everyday load.
- A new domain begins at format 4, so one that is first started with both releases loses its old node at once. Beginning at 3 and finishing by itself would have made every new domain's first seconds an upgrade.
- A restore by 0.4.0 raises the format, since 0.3.0 cannot honour a locked account ([access-after-a-restore](access-after-a-restore.md)).

## What 0.6.0 dropped

A release runs only beside the one before it. So rebuilding by dumps went, and the two older question protocols are no longer sent. They are still read, since 0.5.0 sends them.

About 35 gates for formats 4 and 5 went later. A domain on 0.5.0 may never have finished an earlier upgrade, so a new leader that finds such a format first logs format 5, which 0.5.0 reads.
Three things had seemed to stand in the way:

| Doubt | Answer |
|---|---|
| `Muster` and `Kinship` tell the folders that a restore by 0.3.0 left by the root shard still having format 3. | A shard has no `Leader` until it is reconciled, so the raise comes after that judgement. Both stay, since they are about old disks. |
| Tests made 0.4.0's data by running today's code behind the gates. | Those of one-time repairs now delete the repair's mark and restart. A simulated domain can still begin at an earlier format, until its second leader. |
| System cases ran 0.3.0 or 0.4.0 beside this release. | Four now use 0.5.0. Nine were only about such a mixture, or about an upgrade from there that is unfinished, and are deleted. |

The gates on packs and restart proofs stay: a node writes those by itself, perhaps before it has applied the raise.
Refusing to start on an unfinished 0.5.0 would have been simpler, but a backup of 0.3.0 must be restored without it.
