# 124.6: Firefox's paste broke a line at a class that did not apply

**Found by** the tester of the clients. `rm -rf /tmp/<span class="print:block">cache</span> now` was saved as three lines, and so with `2xl:block` in a narrower window. 0.4.0 does not do so.

**Cause.** The fix of 115.7 took `block` after any prefix for a block.

**Fix.** Only the prefixes `sm:` to `2xl:` count, and only if the window is as wide as Tailwind's default for them.

**Test.** clients/firefox_paste_breaks_a_line_at_a_class_that_does_not_apply.mjs and a row in typed-and-pasted.test.ts, which failed first.

**Cost.** The copy does not say how wide its page was, so the width is that of the window pasted into. If the two differ, the guess can be wrong either way. Spans that another prefix made blocks are joined, like those of an unknown class (115.7).
