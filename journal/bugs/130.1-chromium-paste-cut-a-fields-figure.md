# 130.1: Chromium's paste cut a field's figure and moved its rest

**Found by** the tester of the app. A table whose rows 1, 2 and 3 had fields with 24, 36 and 8 was saved with nothing, `4 2` and `6 3 8` in them. It came with da02345b and was never released.

**Cause.** The fix of 124.7 ended a field's value at a line of the plain text that merely started with the next word. It took the start of the value for that word, and gave the rest to the next field, so all other words still matched.

**Fix.** That part of the fix of 124.7 is undone.

**Test.** clients/chromium_paste_cuts_a_fields_figure_and_moves_it.mjs, which the tester saw fail.

**Cost.** The words of fields are left out again. See 124.7.
