# 4.9: Ctrl+Z in another field emptied a message

**Found by** the editor tester, in the search box, the title and a dialog.

**Cause.** A page has one undo stack, so the browser sent `historyUndo` to the editor that was typed in last, which obeyed without the focus.

**Fix.** An editor without the focus cancels the event, and so does the title.

**Test.** beside-others.test.ts, "undo in another field". **Cost.** None.
