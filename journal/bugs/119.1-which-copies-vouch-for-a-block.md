# 119.1, 119.2, 119.4 and 119.6: The wrong copies of old data vouched for a block

**Found by** the tester of restores, a model. The fix of [110.5](110.5-lagging-data-vouched-for-a-block.md) caused 119.1 and 119.4, and missed the other two.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 119.1 | One node was restored as three, and a standing block let in an invitation from the outage. | Whether a copy was a lone node's went by the new configuration. | It goes by the `owner` file of the copy's folder. If that does not say, the configuration still does. A left-behind copy outlasts that file, and never counts as a lone node's. |
| 119.2 | A lagging node of three was restored alone, and a lifted block removed a reader. | The same. | The same. |
| 119.4 | Two nodes had old data, one from before the backup, and a standing block stopped nothing. | A copy that ended before the backup gave no finding. | Such a copy of the root seconds another, and says nothing by itself. |
| 119.6 | The disks of a drained node and of a stopped one both lagged, and a lifted block removed a reader. | Any two nodes' copies counted as two of three seats. | The map in the longer copy of the root must seat both. Without that, the fix of 119.4 would have let any disk that was ever drained vouch. |

**Tests.** These scripts each failed before: `block_is_void_after_a_restore_from_one_node_to_three.py`, `lagging_node_restored_alone_makes_a_block_remove_a_reader.py`, `block_is_void_if_one_of_two_old_disks_is_behind_the_backup.py` and `two_lagging_disks_make_a_block_remove_a_reader.py`. `BlockedInvitationsTest.soDoesItIfThatOneEndsBeforeTheBackup` was added with the fix.

**Cost.** A copy from before the backup costs a restore one more pass over the blocks. If the longest copy of the root is a guest's, nothing seconds it, as in [106.2](106.2-blocked-invitation-without-old-data.md).

**Left,** by reading, and not tried. Two copies can still both lag:

- if they are of another shard than the root, whose store has no map, and no copy of the root reaches as far;
- if the third node went on alone by an override, and then lost its disk.

The second now also holds for a copy from before the backup. A third way, by a copy that was set aside, became [122.3](122.3-outlived-data-vouched-for-a-block.md).
