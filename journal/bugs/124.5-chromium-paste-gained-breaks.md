# 124.5: Chromium's paste gained line breaks (fixed in part)

**Found by** the tester of the clients. `rm -rf /tmp/cache/old now` was saved as three lines when `cache` was in a `div` shown inline. Under `pre-wrap`, a span that began with two `<br>`s, or a nested one, gained a blank line.

**Cause.** A block's tag counted for more than its style. The fix of 118.1 counted only a `<br>` that was a span's first child.

**Fix.** Every `<br>` before a span's text is counted.

**Test.** clients/chromium_paste_gains_a_line_at_leading_breaks.mjs and rows in typed-and-pasted.test.ts, which failed first.

**Tried and undone.** da02345b kept a `div` with an inline style in its line if it had words beside it and the plain text had them on one line with it. That glued figures which the page showed apart (130.2), which is worse than a break too many. No time was left for another fix and its tester.

**Open.** An inline `div` is pasted as a line of its own. clients/chromium_paste_breaks_lines_at_inline_divs.mjs is tagged `known issue`.
