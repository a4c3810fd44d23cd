# 66.5 and 91.1: One old disk waited for the operator, or was erased

**Found by** [the random runs](66.4-old-maps.md), and by the new model of identity. Six of its lives of three steps failed, all of one kind (91.1).

**How it showed.**

- After two restores of backups that had as many restores behind them, a node with a disk from between the two waited for ever, and said to empty it.
- An added node with a disk from before a restore stopped for good, though the restored domain had added it again.
- Where the log did overrule a copy, it erased it, by a count of restores. That copy may be the only one with some edits, as when an operator undoes a restore node by node.

**Cause.** The log could only erase, so it had to be sure, and guessed from the count. An added node took any other origin for a restore that had left it out.

**Fix.** A storage can set itself aside, and the log uses that. So the count is gone: a copy gives way to any two that have a leader, and is kept in `left-behind`.
Founders send their map to an added node that it lists. That node takes it if it lists its URL, its root serves, and no node of its own origin is heard. Several added nodes that agree wait, since the founders may be the ones with wrong disks.

The simulated operator no longer empties such a node (C1), and the random runs now give added nodes disks from before a restore.

**Tests.** `IdentityModelTest.soDoLongerOnes`. Two stories of `OperatorSlipTest` expected the wait. They now require that the node does not serve, and that its whole log is kept.

The random runs now also restore as 0.3.0 does. Seed 41000487 then failed, because a left-behind shard committed the end of its log, which it showed to nobody. The checker no longer takes such a copy's word for the true history, and judges clients as before.

**Cost.** The copy takes disk space until the operator deletes it.

**What remains.** If the disk is from between an override and a restore, and a second node reboots before it is repaired, no two nodes have a leader, and all wait. The same three disks arise from two old ones and a right one, so going on could answer wrongly. `VeryOldDisksTest` expects that to fail.
