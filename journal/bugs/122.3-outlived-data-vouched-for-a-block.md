# 122.3: An earlier restore's folder made a lifted block remove a reader

**Found by** the tester of operations, a model. [119.1](119.1-which-copies-vouch-for-a-block.md) had foreseen it for three nodes.

**How it showed.** After a restore, Bob lifted a block and read a new conversation. The node's data was damaged, and the same backup was restored again. His server left that conversation in his name.

**Cause.** The folder that the first restore had set aside showed the block standing, and counted as the node's last word.

**Fix.** A folder no longer vouches for a block if later data of the same node cannot be read, or has been deleted from beside its `owner` file. Its findings get a witness that no copy can second. What it shows to have been lifted still counts.

**Test.** `earlier_restores_folder_makes_a_lifted_block_remove_a_reader.py`, which failed before, also with `--deleted`. `second_restore_lets_a_blocked_inviter_in.py` guards the other side, with `--deleted` and `--twice`.

**Cost.** Such a restore is now a case of [106.2](106.2-blocked-invitation-without-old-data.md): a standing block lets in the invitations from the outage.

**Left,** by reading, and not tried. The earlier folder still vouches if the later data is gone without a trace, `owner` file and all. That looks the same as a folder that `replace-node` has just emptied.
