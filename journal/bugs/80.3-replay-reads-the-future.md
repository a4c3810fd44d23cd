# 80.3: A log entry that was applied again found later rows

**Found by** the testers of backups and of records, both models. After a plain restart or a drain, one node called first invitations "added again". With a slow clock, it took a later block for an earlier one, and made the user leave.

**Cause.** A conversation is stored seconds late, and every other row at once. A restart applies the entries in between again, over rows from their future. Each reader had to guard itself, by an index or a time, and new ones did not. Logged rows were also written again, over what later commands had done.

| Option, by reasoning | Verdict |
|---|---|
| Date every row, and delete none | Each new table can make the mistake again, and blocks are deleted. |
| The leader logs its verdicts | It covers blocks alone. |
| An undo log, to read rows as of an entry | A second write for every row. |
| **Never apply such a command again** | Chosen. |

**Fix.** All that an entry writes is one batch. `EntryStore` counts uses of tables that are not a copy's own, and a copy whose command made one goes into that batch. So the commands that are applied again depend on nothing but their copy, and a new table is safe without being listed.
From format 5, a row says how far logged rows have been written, and they are not written again. A store that 0.4.0 left can still be ahead, so "added again" compares indexes too.

Storing so early also joined a follower's newest segments, and dropped heads that another member needed to see a fork, as `ForkTest` showed. A short tail now stays in its parts.

**Tests.** `ReplayTest` draws logs, starts a ledger from every prefix of the batches, and compares all tables. `LaggingStoreTest` shows that typing is still stored late.

**Cost.** A creation, a change of this domain's participants, a mention, a file or a refusal ends a block of history early, which a host's nodes each sign. Typing pays one comparison of counters for each command.
Wrong marks that are already stored stay until their conversation is read. Which nodes note an undeliverable address for review still depends on their own trust files; the leader's review decides, so that changes no answer.
