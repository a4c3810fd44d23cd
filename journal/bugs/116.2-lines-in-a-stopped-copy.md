# 116.2, 116.3, 115.5: Held writes froze a domain, swapped, or were refused

**Found by** the tester of overload (116) and the tester of clients (115), both models.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 116.2 | After 7,000 writes to a stopped conversation, each leader's loop froze for 25 s at a time. | A stopped copy hears no answers, so its writers never left their line, and each one that waited walked past them all. | A writer that has had its turn is awaited no more, so a wait looks at 64 at most. |
| 116.3 | Posts that a recovering host had dropped were saved out of order. | In a stopped copy one unanswered try counted as a turn, and each writer then repeated by itself. | Each repeat still names the writer before it. |
| 115.5 | Someone typed, and then made themselves a reader, while the host was away. Half of the typing was refused. | Only a departure waited for its author's other writers. | A step down to reader does too ([117.3](117-after-the-fixes-of-order.md)). |

**Tests.** The three testers' scripts, which they saw fail, and a case in `HeldOrderTest` for 115.5.

**What remains.** A host of an earlier release obeys no names, so 116.3 stays there.
