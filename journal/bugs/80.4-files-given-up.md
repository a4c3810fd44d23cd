# 80.4 and 80.5: Files were given up for good

**Found by** four testers, all models.

**How it showed.** A restored host, or a domain that had once been out of a conversation, answered 404 for files that another domain had. Successors lacked them too.

**Cause.** When nobody offered a file, its due row was deleted. But a recovering host did not know its members yet, and a host tells an outsider nothing. Afterwards only the present text was searched for a digest.

**Fix.** Only arrival ends a due row.

- A file that nobody offers rests, from 30 s up to an hour (`Rests`). Another set of holders, an invitation or a download ends the rest.
- A domain with no participant does not ask, and a recovering host calls nothing lost.
- A successor asks its origin's leader how the search stands, since a due row no longer means that the file will come.
- For rows that 0.4.0 deleted, each shard's leader reads all histories once at format 5 (`Stocktaking`). That also finds files that were named before an upgrade from 0.3.0.

A deleted row was the only proof of a successor's origin. Anyone can write the attribute, so an origin that is read from it counts only while the file's author takes part there.

**Test.** `LateFilesTest` and `ForgottenFilesTest`. Three cases of `FilesTest` had waited for the deletion; they now check that no bytes come.

**Cost.** One pass through all history after the upgrade, at 5% of the leader's thread. A digest that nobody has costs a row for ever, and a question each hour. Rests are kept in memory for 8,192 files; beyond that only the sweep's pace bounds the questions.
