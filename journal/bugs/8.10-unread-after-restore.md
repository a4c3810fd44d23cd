# 8.10: After a restore, the open conversation stayed unread

**Found by** the second clients tester.

**Cause.** The page remembered the version that it had marked in the lost history.

**Fix.** It starts again with each new document, and drops a mark that waits from the old one.

**Test.** standing.test.ts. **Cost.** None.
