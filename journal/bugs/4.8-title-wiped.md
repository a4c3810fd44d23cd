# 4.8: The next key wiped the title

**Found by** the editor tester. After someone else's change, the typist's next key replaced the whole title.

**Cause.** `setRangeText` turns a caret at the end of the replaced range into a selection of it, and a trailing space, which is not stored, made that range the whole title. A change that came during a composition was withheld and then overwritten.

**Fix.** `title-field.ts` keeps the typist's blanks and maps the caret itself. During a composition, typing and others' changes are merged beside the field. A key past 200 characters is now explained.

**Test.** beside-others.test.ts, the three tests of the title. **Cost.** None.
