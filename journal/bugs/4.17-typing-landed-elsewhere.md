# 4.17: Stale far lines, and a caret that blocked keys

**Found by** the editor tester.

**Cause.** Each change restarted the timer for a long message's far lines, and nothing drew them before a jump. Chromium's caret does not pass an uneditable element at a line's edge, which another person's caret was.

**Fix.** Only one's own typing puts the far lines off, and they are drawn before any key that can reach them. The remote caret is an empty element that is not marked uneditable. Taking it out of the flow with CSS was tried first, and changed nothing. Firefox and Safari were not tried, and Firefox then typed into it: see 16.1.

**Test.** beside-others.test.ts, "far lines" and "someone's caret". **Cost.** While others type in a long message, it is rebuilt every 0.7 s, or for at most about a tenth of the time.
