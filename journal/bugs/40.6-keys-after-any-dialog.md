# 40.6, again: Keys went nowhere after any dialog but the link's

**Found by** the second tester of the editor's fixes, and [left open](40.3-more-that-a-refusal-interrupted.md) then.

**Cause.** A dialog gives the focus back to the element that had it, and a refusal had replaced that meanwhile.

**Fix.** The stage notes where the caret was if it is replaced under a dialog, and puts it back when one closes with nowhere for the focus to go. The link dialog's own way is gone.

**Test.** "typing goes on after a picture's dialog" in `interruptions.test.ts`. **Cost.** None.
