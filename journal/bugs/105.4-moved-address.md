# 105.4: a moved address lost its line's end, its space and its tick

**Found by** the web tester: a line with only an address, moved above `500 errors`, ran into it.

**Cause.** Any paste whose trimmed plain text was an address was inserted as that address alone, even the app's own lines.

**Fix.** The app's own lines are pasted as lines if they have a break, a blank at an end, or a style for the blank line that takes them. A bare address still links selected words.

**Relative.** A copied line of code lost the styles of its words, since they were dropped like a page's syntax colours. The app's own lines now keep them.

**Test.** Two in typed-and-pasted.test.ts, and clients/moved_address_loses_its_line_end_and_tick.mjs. **Cost.** None.
