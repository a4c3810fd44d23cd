# 93.9: Borrowed history shuffled a restored domain's inboxes

**Found by** the tester of records, a model.

**Cause.** An entry is placed by its age on its host's clock. A host that is down has not told its clock, so all that was borrowed counted as new.

**Fix.** For borrowed history, such a host is taken to have this domain's clock.

**Test.** `RestoredInboxTest.soDoesHistoryThatIsBorrowedWhileItsHostIsDown`, which failed before.

**Cost.** If that host's clock is wrong, its conversations are misplaced by as much, though never past the present.
