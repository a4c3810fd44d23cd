# 130.2: Chromium's paste glued inline divs that stood apart

**Found by** the tester of the app. `Item 1` beside a floated `20` was saved as `Item 120`. So it was with an icon, a child's margin or generated text between them, and lines of full width were joined. It came with da02345b and was never released.

**Cause.** The fix of 124.5 judged the room between a `div` and its neighbours only by their own margins and sizes. The plain text joins such boxes too.

**Fix.** That part of the fix of 124.5 is undone.

**Test.** clients/chromium_paste_glues_inline_divs_that_stood_apart.mjs, which the tester saw fail.

**Cost.** An inline `div` is a line of its own again. See 124.5.
