# 83.19: The next key replaced someone's saved addition to the title

**Found by** rerunning [4.8](4.8-title-wiped.md)'s case. Its browser test had been changed to wait.

**Cause.** Since [60.3](60.3-two-in-the-title.md), a field took in nothing for 3 s after a key, even a title whose writer had seen that key.

**Fix.** `TitleIntake` takes such a title at once, during a composition too. 60.3 had rejected that, because half of the other's word stays when keys then cross. Now the field gives back what it has just taken at the first crossing, and stays apart until the typing pauses.
The page whose key is saved later knows of a crossing exactly (`LocalDocument.overruled`). The other compares: a title crossed if it is nearer to an earlier stage of its own typing than to the last.

**Tried.** Two real pages typed at once, 18 times, at different speeds and with 0, 40 and 150 ms of delay. Once both additions stood. Otherwise one person's whole title did, and both were told.

**Tests.** The title's in `beside-others.test.ts`. The first no longer waits, and the one of a composition is back. Two asserted the bug, and now have titles that really cross.

**Cost.** The comparison is a guess. Words that are pasted exactly where another person is typing can pass for a deliberate replacement of that person's last word. If the very last keys of both cross, the title that stands lacks one letter, and both are told.
