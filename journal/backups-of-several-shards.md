# Backups, restores and recovery of several shards

## Problem

A split domain refused a backup, and a restore knew only the root. The choices below were made by reading, and checked for safety. **Nothing here has been timed.**

## One moment

A backup that holds an edit must hold all that was saved before it, in any shard.

| Option | Verdict |
|---|---|
| One dump after another, the root's last | Accounts would cover the shards, but a reply could be saved without what it answers. |
| Leaders log a mark, and hold their rounds until all have | The design that I began from. A leader that gives up or is replaced meanwhile breaks the moment, and nobody knows. |
| **Freeze all, then have each confirm** | Chosen. |

One copy of each shard freezes a view. When all have, each passes a barrier, and says whether its shard has committed anything since. If none has, all views were current at one time.
Leaders do pause, for at most a second, but only so that this is likely. A failover, a split or a lost message fails the try, and another follows. Since it is one moment, the root can come first in the file, and its map is the manifest.

The copy is the asking node's own if it has one. Otherwise its dump comes by calls, eight pieces of 256 KB at a time. A domain of one shard goes the same way without the pause, and its file is what it always was.

## Restoring

*Joining all the dumps into one root* would have made recovery and withdrawals work unchanged. It lost because rows hold log indexes, so every table, present and future, would need a rule for joining, and because a domain of terabytes would have to split again at that size.

So each shard is restored as it was, on nodes 0 to 2. The root draws the new epoch, and the others take it, and then the root's accounts, [before they serve](a-shard-that-goes-back.md). The root gives those out only when the nodes' findings are logged.

Old data is read shard by shard, and each restored shard logs the removals in its own conversations.

- Coverage is kept for each epoch *and shard*. With one entry for an epoch, the longest log would hide the others' findings.
- A store lags its log, so an old parent may still claim keys whose later history is in its child. Children are read first, and their keys are left out of the parent's.
- Every shard's old accounts count too, as the root's log up to where they were copied. So losing only the root's folder gives no access back.
- A node that starts late may find that its shard has split. Its command would have been written in part, never confirmed, and repeated for ever. It now passes those removals to the shard that has the conversation.

## Recovery

Each hosted shard runs the unchanged `Recovery` over its stand-in for the link, and skips the heads of other shards. The root's `Testimony` asks for one page of a report at a time, and gives it to all who wait for that page.
It also keeps the shards' wants within the 4,096 that a peer allows the whole domain. The root notes a peer as heard when every shard has. So status, the ban on splits and `end-recovery` still look at one row.

Loans and comparisons concern followed conversations, which stay in the root, and needed no change.

## Checks

`SplitRestoreTest` and `SplitRolesTest` have the stories, and `SplitRecoveryTest` runs the commands on real processes. A third of the random runs split. Each of these was planted, and a story caught it:

| Planted | Note |
|---|---|
| No shard confirms its view | |
| A page of a report goes to every waiting shard | |
| The shards' wants are not limited | Missed at first, since small histories came back as fast as the report. The story now has a thin link. |
| The root leaves out a shard that is down | |
| The root gives out its accounts before the findings are logged | Missed at first, since the shards waited as long for the same late node. Now only the root does. |
| A parent's old data counts for its child's keys | |
| An epoch's other logs must be covered too | |
| A backup of changes ignores the era | |

## Not built

- Old data on added nodes is read only if the operator copies it to a restored one. `restore` says when that matters.
- The findings of a node that returns after its seat has moved away are not logged.
- A backup breaks off if a copy that it reads is moved or restarted. [The command now begins again](bugs/U29-a-backup-breaks-off.md).
