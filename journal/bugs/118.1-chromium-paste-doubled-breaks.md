# 118.1: Chromium's paste doubled each `<br>` of text that keeps its spaces

**Found by** the tester of answers. `Dear Bob,<br>the build is red.` under `white-space: pre-wrap` was saved with a blank line after each line. 0.4.0 does not do so.

**Cause.** The fix of 111.5 takes outermost spans for the lines of a grid if the plain text has a break between them. It overlooked that a `<br>` gives one too. Each span became a block, and each `<br>` ended one more line.

**Fix.** A seam counts only if the plain text has more breaks there than the HTML has `<br>`s. Those in a span of their own, or at the start of the next, were doubled too. A grid's empty line, which is also a span with a `<br>`, has one break more and is kept.

**Test.** clients/chromium_paste_doubles_breaks.mjs, which failed first, and four rows in typed-and-pasted.test.ts.

**Cost.** None known.
