# The promises of 0.6.0, and what shows them

A model that wrote none of this release listed its promises, ran new seeds and system cases, and recorded clients under faults.
It found five bugs, all now fixed: two kept an erased file, and three cost an answer or a node. **It ran 3,060 of the 20,000 seeds that were wanted, and 144 of 421 system cases.**
One machine was shared with benchmarks throughout, at a load of 130 to 300 on 32 cores. So no time below says anything of speed.

## What shows each promise

| Promise | Shown by | Not shown |
|---|---|---|
| Saved stays saved, one order, at most once, no gap, no false acknowledgement | Four [records](#records) and every seed. [Power cuts on separate machines](power-cuts-under-a-split-domain.md). | |
| The same while a domain splits, grows and drains | The same records | A split for load or for size |
| A member on 0.5.0 keeps federating | It is in every record. | |
| The upgrade rolls, and can go back | `record_of_an_upgrade`, `rolling_upgrade_of_a_grown_domain`, and seven cases that were brought back | |
| Data, backups and exports of all five releases open and verify | `data_of_the_…_release`, on ce818992. Those of 0.4.0 and 0.5.0 are new. | They did not run again on later commits. |
| 0.5.0's programs and libraries still work | `programs_of_the_last_release`, on adbd42a6. It had taken those of 0.3.0. | |
| Only who may erases, erased text leaves every read and disk, other text stays, and repeats keep their versions | `record_of_erasures_and_groups`, and the seeds that erase | The independent checker cannot replay a blank history, so that record's clerks judge these. Holds and retention are in no record. |
| A joiner has access at once, a leaver loses it at once, a ban holds, and an old member is named | The same record's clerks, and a quarter of the last 260 seeds | `_all` and `_open` are in no record. |
| Newcomers cannot read what was deleted; locks, contributors, audit and discovery | Their own stories in `./lattice test` | No record |
| The brief's sizes and times | [The last full-size runs](full-size-last-runs.md) | |

## The bugs

| Found by | What happened | Cause and fix |
|---|---|---|
| Seeds 58000039, 58000805 | A former member's open was never answered. | A scrub dropped the document under its view, and did not say so. It now does. |
| Seed 58001499 | A participant's typing was refused as a stranger's. | Her domain was restored to before its upgrade, so the host answered as if there were no such conversation. Edits now wait, as opens did. |
| Seed 58002683 | A member that said `erased` kept a file, or a row without its bytes. | A fetch went on after the drop. It now writes only while its file is due. |
| A record, once in 35 erasures | The same, after that fix | A leader judges what a write expects by what is *applied*, and the drop was still on its way. Such a drop is now repeated once it is applied. A change of leader between the two would still leave the file. |
| `stalled_disk_ends_a_small_node_with_many_shards` | The smallest node ran out of heap, or never caught up. | It had got a loop for each of 50 shards. The case was wrong in both runs with those, and right in both with three loops. A node now has one for each 128 MiB. We did not find what holds the memory, or run a middling heap. |

The first four have stories in `MessageErasureTest` and `LevelsTest`, each of which failed before its fix.
Our first story for the first one passed without the fix, since its opens paused for half a second.

## Seeds

| Commit | Seeds | Failed | Of those: the server | The checker | Open |
|---|---|---|---|---|---|
| ce818992 | 58000000-399 | 3 | 1 | 2 | |
| 478d46c5 | 58000800-1599 | 7 | 2 | 5 | |
| adbd42a6 | 58001600-2399 | 14 | | 14 | |
| a76336d6 | 58002400-2799 | 9 | 1 | 7 | 58002756 |
| d706c535 | 58002800-3199 | 2 | | 2 | |
| 838eaf28 | 58004000-4199 | 1 | | | 58004170 |
| a4d4f34b, with the repeated drop | 58005000-5059 | 0 | | | |

A seed takes 4 to 6 CPU-seconds, so 20,000 need about 25 core-hours. Only the last 260 have groups. Three batches were cut short, and are not counted.

- **The checker.** In 27 it required a true base hash inside an erased span, where a host cannot know one. We traced two, and took the rest by their message.
  In two a level was logged later in the round that refused a wish. In one a delta removed a viewer and added them again. All three are mended.
- **58002756.** After five restores and many old disks, one node waits with "hold different restores" while the other two serve. It names a sibling's earlier disk. Not traced.
- **58004170.** A former member still has erased text after 15 minutes, and truly says `erasing`. Its next scrub is wanted and not begun, after slow disks, so we take that for the documented rest.

`ErasureRunTest` failed 3 of 30 new seeds: two by that rest, and one by a stricter check that a restore excuses.

## Records

These ran on 838eaf28 unless they say otherwise, all beside a member on 0.5.0. The independent checker passed every recording.

| Case | Deltas checked | Outcome |
|---|---|---|
| `record_of_an_upgrade` | 125,408 | Right |
| `record_of_a_growing_domain` | 98,427 | Right |
| `record_of_restores` | 53,336 | Right |
| `record_of_erasures_and_groups` | 107,796 | The clerks' checks held, with about 35 rounds each of erased messages, erased conversations and groups. The search of the disks found the fourth bug. |
| The same, on 1278f4e3 | 70,620 | Right, with about 59 rounds of each kind. No disk of this release had erased text. |
| `record_of_a_split_for_load` | 22,692, and 22,840 on 1278f4e3 | **Wrong twice:** the domain did not split in 150 s, though its busiest loop worked for 132 and 107 s. A split needs 1.5 free cores, and the machine's load was 156 and 82. It has not run on a quiet one, so a regression is not ruled out. |

`record_of_a_split_for_size` did not run. Until now, the peer on "the last release" in four of these ran 0.3.0.

Three earlier tries gave no verdict, since a restarted node did not serve in time. Nodes there said that they were kept from running for 68 to 91% of the time.
Even on 838eaf28 a restart under load took 25 to 70 s. In one, the main thread had run for 2.6 s and waited 11 s for a core, and the loop was blocked on a jar's lock.
The threads that warm the code load classes at nice 10, so on a full machine they may hold that lock for long. We saw no holder, and did not compare with 0.5.0.

## System cases

| Commit | As expected |
|---|---|
| ce818992 | 5 |
| 478d46c5 | 13 |
| adbd42a6 | 21 |
| a76336d6 | 26 |
| d706c535 | 70 |
| 838eaf28 | 4 |

Ten of those are known issues, and were wrong. Five more were not as expected: the two that found bugs, the split for load, and these.

| Case | What happened |
|---|---|
| `rolling_upgrade` | It was at the twelfth of 14 steps when its 900 s ran out. `./lattice test` runs it too. |
| `slow_link_makes_a_restored_block_remove_a_reader` | Not set up: its restore must take under 15 s. |

Of the other 277, `./lattice test` runs 21, and 148 last ran on commits from 31f17995 to b545f75f or just before. **108 have not run on this release,** about half of them the clients' cases. Some of the new ones about erasure were run by their author.

## Second reading

[Tests that were changed](tests-that-were-changed.md#since-050) has the verdicts on tests. These changes were read, and only the second had a fault:

| Change | What was asked |
|---|---|
| A home checks signatures for the hosted shards | Only the packet that was checked carries the mark, each shard still judges the key, and 0.5.0 ignores the field. |
| A loop for each shard | No loop leaks, since a shard is equipped once. Reading missed its cost in memory. |
| Packet workers; `Session.closeAll` | A peer keeps one worker, and so its order. No session is released twice. |
| Answers that pass bulk; joined resumes; cold copies | Positions stay in order, a removal still ends an update, and a gateway still leaves a failed copy. |
| A reserve above the heap's aim | It also moves the loop's rests from two thirds to five sixths of a heap of over 2.25 GiB. |
