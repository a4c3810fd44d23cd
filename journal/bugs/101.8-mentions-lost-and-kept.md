# 101.8, 101.11: A mention was lost in a backlog, and a deleted one stayed

**Found by** the tester of records, a model. The tester of access met 101.8 too.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 101.8 | Bob was mentioned, removed and added again in one catch-up, and had no mention. | A mention counted if he took part at its segment's end. So one that was made while he was out could count instead. | From format 5, it goes by the mention's own version. |
| 101.11 | A word was formatted as a mention and deleted. It stayed unread beside an older one. | Items do not know who formatted them, so any older mention in the message stood for it. So did a rewrite of any older text. | The formatted items are found by the positions in that version's entry. |

**Tests.** Two in the simulation's `MentionsTest`, which failed before, and the tester's scripts.

**Cost.** An unread mention by format takes a read of history and a walk of its message.

**What remains.** Rows that 0.4.0 left out stay out.

**Over 64 in one delta** were at first taken to cover the whole message, since moving every range for every insert is quadratic. So a deleted one stayed unread beside an older one. `FormattedItems` joins halves of the delta instead, and has no limit. Two cases in `MentionsTest` failed before, and `FormattedItemsTest` compares it with a list.
