# A restore takes old data whole

## The problem

A restore read the data that it set aside for a hand-written list of things: accounts, tokens, removals, bans, holds and erasures. It repeated those, and lost all else that no other domain had.
Each feature of 0.6.0 forgot the list. Fifteen testers' scripts needed a restore: a group member's demotion, the hiding of a history, locks, withdrawn groups, a longer hold, what a hold had kept, a mark that was only in the log.

## The design

**Old data is the first witness.** `restore` replays each old log with the real ledger, and copies the blocks and files that the backup lacks to a spool. The started node logs them as `Append` commands, which the ledger checks and replays like a follower's.
So roles, controls, raises, marks and text return as themselves, and a new feature that lives in the history needs no code here.

**Each table declares its fate** in `Fates`, and `FatesTest` fails for one that does not. Merged tables go by a function to which order does not matter, in place of "the first row wins".

| Question | Answer | What lost, and why |
|---|---|---|
| Old data first, or followers first? | Old data. The leader claims no frames at the relay until that is done. | Followers first needs no rule for conflicts. But a follower that has scrubbed gives blank versions, and its receipt closes an erased conversation, so what a hold had kept would be lost. |
| How does it travel? | A spool file beside the findings, read in parts of 512 KiB. | Findings are parsed into memory, and a day's history can be gigabytes. Opening the old stores in the running node would need the operator to leave them there. |
| In which order? | Holds first. Then histories: the latest epoch, then the furthest log. Findings about access go the other way round. | One order for both would let a branch that an earlier restore gave up take the place of what was written since. |
| Which old data? | Only what went on from the backup, by coverage. | Taking all that fits would bring back what an operator had undone on purpose, by moving a folder away. |
| What of a log's uncommitted end? | It is taken, and marked `UNSURE` from the commit mark on. Any signed branch that parts there replaces it. | Stopping at the mark loses the last second after every crash. Guessing from the vote whether the node led fails when a term has moved on. |
| Followed conversations? | Only erased ones, and only if there is a hold. Their host has the rest. | |
| Files? | Old data supplies a file that is *due*, through the ordinary `Upload`. | A union of the file tables would bring back the bytes of an erased file from an older folder. |
| A history that does not fit? | `RoleSearch` and `Lowerings` stay for it, and now know every control, the hiding of the past, and a group member's listing. A doubt names the conversation. | The plan was to close it until the operator looks, which deletes both classes. A node that starts 10 s late would then close every conversation in which someone had typed. Doubts also move to the root shard, so a closed conversation would need a dismissal that reaches every shard. |

`--leave-out` makes a conversation not fit on purpose, since a restore no longer undoes local edits. The tests of the repeating use it.

`KEPT_BEFORE` notes which holds kept an erased conversation in old data, so it stays kept even if the history that made them cover it does not fit. It also notes what had been dropped, so that a later hold does not keep the backup's copy of that.

## What it gives up

History from a lagging node can give access, as a lagging follower's always could: if the only old data has an invitation and lacks its later removal, that person is in. Before, both were lost. That is the state of a later backup.

Two finds of the same tester are open. A conversation is dropped or kept as a whole, by its last mark, so if old data kept a later erasure, the backup's text of an earlier one is kept too (`later_kept_message_brings_back_an_erased_one`). That needs a drop between the two marks, while they are logged.
And a late node's long history can be cut short by the live host's own statement about a lost account (`late_nodes_history_is_cut_by_the_server`), which a doubt reports. That needs the conversation to take no edits meanwhile.

Accounts that are newer than the backup, held edits, refusals and read marks are still lost, and `Fates` says so. Held edits are the next to take: they could be logged again as `Hold` commands.

## What it costs

- Format 7, for two tables and one rule of ordering. No change of protocol.
- The domain serves nobody until the later history is logged, where it used to serve reads during the recovery. That time grows with what was written since the backup, and is not measured at scale.
- `restore` replays the whole unflushed log, and needs disk for the spool.
- The code grew by about 1,100 lines, and nothing was deleted but the list of records.
- A keystroke pays one comparison of a hash's first byte.

## Wrong guesses

- Holds first came with the other findings, after the histories, since nothing is dropped while the nodes take turns. A tester, a model, started the only node with old data late, or killed it for 10 s: its mark arrived in a live domain, which dropped the kept text before the hold came. `late_node_drops_what_a_hold_had_kept` has it.
- That a mark's text had been dropped first travelled with the history, by the mark's number. A repeated mark and a former member's have no such history. It now goes with the row of what was found.
- The first fix for a recovery beside a member that keeps an erased conversation tested `isErased` when a head is settled. The tester's case still failed: the copy is closed while its fetch is open, and a head is only looked at once that has ended.
- A repeated erasure first raised the level with a wish for "now". Only an owner may make that wish, and the salt's author is the server.

`RecoveryTest` made its fork by restoring an early backup over old data, which no longer loses anything: the page read "old new other". That restore now has `--leave-out`, and the test's assertions are unchanged.
