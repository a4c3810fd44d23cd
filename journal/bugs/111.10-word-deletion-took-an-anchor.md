# 111.10: deleting a word took the anchor of its inline reply

**Found by** the tester of the editor's fixes: in Chromium, Ctrl+Delete before `one[reply] two` left ` two`. 0.4.0 has it too.

**Cause.** The browser takes an anchor for a part of the word, as it does a file, and only files were looked for.

**Fix.** `deleteWordUpToAtom` stops at either.

**Test.** clients/word_deletion_takes_an_inline_reply.mjs. **Cost.** None.

**Not followed up.** The tester once saw two presses of Ctrl+Backspace in Firefox take an anchor and both words.
