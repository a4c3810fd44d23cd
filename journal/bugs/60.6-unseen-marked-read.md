# 60.6: Messages that were never shown were marked as read

**How it showed.** A conversation with 37 unread messages was open for a second. Nine were on the screen, and the inbox then counted none.

**Cause.** The page marked its document's version as read whenever the tab was visible.

**Fix.** The signposts already knew which changed messages had not been on the screen. They now keep, for each, the version before its first unseen change, and the mark stops at the least of these. This covers a first visit, live edits off the screen, and a hidden tab. If the server has not said what was new, nothing is marked.
The page reads at most 5,000 changes. Past them, a message's time of last change says whether it is new.

**Rejected.** A mark for each message: a new row and a new call, and every inbox count would read them. Stopping before a message's *last* unseen change, which would be tighter: that may be a deletion, and the server counts only typed text.

**Tests.** The last two of `read-marks.test.ts`, and `unread.test.ts`.

**Cost.** A message that was seen stays unread if it changed after one that was not. A first visit opens at the end, so all of a long conversation stays unread until it is scrolled through, or marked from the menu. A first visit now reads changes too.
