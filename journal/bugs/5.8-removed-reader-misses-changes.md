# A removed reader got none of the changes up to the removal

**Found** by the record tester, an independent model, on a stream that had been quiet since it was opened.

**Cause.** One who resumed at the head was admitted for good only at the next change, and judged by the head then. One who was still resuming was closed wherever they stood.

**Fix.** Whoever has been told `Resumed` is sent the history up to the entry that removes them.

**Test.** `OutsidersTest.aReaderWhoResumedAtTheHeadIsSentEverythingUpToTheRemoval` and `aReaderWhoIsStillResumingIsSentEverythingUpToTheRemovalAndNoMore`.

**Cost.** None.
