# 110.5: A lagging node's old data made a lifted block remove a reader

**Found by** the tester of blocks, a model.

**How it showed.** One node was down while Bob lifted a block and read a new conversation. The other two lost their disks. After the restore his server left that conversation in his name.

**Cause.** A block that stood at the end of any old data was taken to have stood until the restore.

**Fix.** That now takes two nodes' copies of one log, since one of any two has all that was saved. The first finding notes its node in the block's row, and a second one, though covered, strikes it out. Until then the block counts as one of which nothing is known. A lifting needs only one copy, and so does a domain of one node. A copy is told by its folder's `owner` file, so one disk that is copied to several nodes counts once.

**Test.** `BlockedInvitationsTest.aLaggingNodesDataDoesNotShowThatABlockStood` and `stale_old_data_makes_a_restored_block_remove_a_reader.py`, which failed before. `thatOfTwoNodesDoesThoughOneOfThemLagged` guards the other side.

**Cost.** [106.2](106.2-blocked-invitation-without-old-data.md) now also happens if just one node's data survives. That disk is the same whether the domain died with it or went on without it, so one of the two stories must end wrongly, and being shown an invitation can be undone. Each further copy costs a restore one more pass over the blocks.

**Left.** See [119.1, 119.2, 119.4 and 119.6](119.1-which-copies-vouch-for-a-block.md).
