# 92.5: Moving a line by cut and paste ended its unread mention

**Found by** the tester of the web app, a model. It came from the fix of 83.12.

**Cause.** A copy stood for a mention only if one delta both deleted and wrote it. A cut and its paste are two.

**Fix.** A copy also counts if the writer that deleted the mention made it. A writer is one visit of one page, or one HTTP write, so another's silent mention still revives nothing.

**Tests.** `MentionsTest.aMentionThatIsCutAndPastedStaysUnread`. Two tests had asserted the bug: the one beside it now uses a second writer, and the browser's expects the mention back.

**Cost.** Up to 64 more versions are read for a deleted mention whose message has a copy. A paste into another message still ends it, as in 0.4.0.
