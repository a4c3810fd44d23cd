# U4, U5, U20, U22, U25 and U26: Rows of the log and the map that stay

**Found by** a model that read this journal. We wrote each story that can be played, and looked for a fix.

| Row | What happens | Why it stays | Test that is expected to fail |
|---|---|---|---|
| U5 | A machine that is put back with its memory, and whose clock is not set, votes beside a sibling that never heard its later process. | Both nodes are then bit for bit as after a plain restart beside a dead node, which is promised to go on. | `ResumeTest` |
| U22 | A node is killed just before a new shard's folder is named, beside a dead node. The shard waits for that one. | Its disk and memory equal those of a node whose child voted and was lost. [Holding each child back](65.2-restart-during-a-split.md) would trade this wait for a likelier one. | `KilledInForkTest` |
| U26 | A machine dies between a seating and the newcomer's proof. The shard waits for it. | A fix is possible, and was not built: the seating would name the guest's process, and that process alone would start proven. It changes who may vote, so a slip would lose edits where today only time is lost. | `MovingTest` |
| U25 | A root that went back waits for a shard that is lost for good. | That shard may have the latest accounts, so going on could give ended access back. Its conversations need a restore anyway. | None, since the wait is right |
| U4 | After two overrides under a fast clock, a node without a serving root goes by an old map until it hears the new one. | Not attempted. | `WentBackTest` |
| U20 | Under heavy load on twelve nodes, clients are asked to move far too often. | Not attempted. It is a tolerance in `Balance`, which only a run at that size could judge. | None |
