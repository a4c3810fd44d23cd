# 124.5: Chromium's paste gained line breaks

**Found by** the tester of the clients. `rm -rf /tmp/cache/old now` was saved as three lines when `cache` was in a `div` shown inline. Under `pre-wrap`, a span that began with two `<br>`s, or a nested one, gained a blank line.

**Cause.** A block's tag counted for more than its style. The fix of 118.1 counted only a `<br>` that was a span's first child.

**Fix.** A `div` with an inline style stays in its line if it has words beside it and the plain text has them on one line with it (`html-chips.ts`). Every `<br>` before a span's text is counted.

**Test.** clients/chromium_paste_breaks_lines_at_inline_divs.mjs and rows in typed-and-pasted.test.ts, which failed first.

**Cost.** An inline `div` that is wide enough to wrap is joined to the words around it, with their blanks.

**Left as it was.** An inline `div` beside another `div`, or parted from a word only by a margin, is still a line. Such boxes are often columns, and joining them would make `102030` of three figures. So is one whose children the plain text puts on lines.
