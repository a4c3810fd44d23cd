# 95.2: A successor that a restore brought back lacked its origin's files

**Found by** the tester of storage and files, a model.

**How it showed.** The host recovered a successor from a member that had its text and not its files. It answered 404 for a file that it gave under the origin.

**Cause.** A due row that is made from history has no origin. Only the one stocktaking read the `origin` attribute, and it skips files that are due.

**Fix.** The leader reads the attribute whenever it looks for a hosted file that one of its own users named (`Heirlooms.withOrigin`), and the stocktaking no longer does. No row changes, so this also mends rows that 0.4.0 wrote.

**Test.** `OwedFilesTest.aSuccessorThatARestoreBringsBackGetsThemFromItsOrigin`. `ForgottenFilesTest` has the outsider who claims an origin.

**Cost.** One read of a conversation's first block. Anybody can write that attribute, so it counts only while the author takes part in the origin. One who has left it gets only what members have.
