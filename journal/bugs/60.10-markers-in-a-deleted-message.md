# 60.10: An export showed a deleted message as empty and edited

**Cause.** An inline reply's anchor that crosses its parent's deletion stays there. The screen takes a deleted message with only markers for gone, but the exports did so only with no items at all. A first line's style that crossed a deletion did the same.

**Fix.** The exports use the screen's rule. Deleting the anchor afterwards would have been [an edit that a page makes by itself](../web-no-moves.md), and would not have helped stored conversations.

**Test.** "a marker that crossed a message's deletion" in `exports.test.ts`. The random threads there had only ever put words into a deleted message. **Cost.** None.
