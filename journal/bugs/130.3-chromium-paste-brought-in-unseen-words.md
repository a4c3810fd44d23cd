# 130.3: Chromium's paste brought in unseen words of drawings and hints

**Found by** the tester of the app. A drawing's text with no opacity was saved, its lines 10 and 20 became `1020`, and a placeholder that ended in a blank was saved as a value. It came with da02345b and was never released.

**Cause.** The fix of 124.7 trusted the plain text to hold only what a drawing showed, and compared a trimmed value with an untrimmed placeholder.

**Fix.** That part of the fix of 124.7 is undone.

**Test.** clients/chromium_paste_brings_in_unseen_words_of_drawings.mjs, which the tester saw fail.

**Cost.** The words of drawings and fields are left out again. See 124.7.
