# 140.3: Giving more lines a box cleared everyone's ticks

**Found by** a tester of the web app, a model.

**Cause.** A line style was given to every selected line afresh, also to those that had it.

**Fix.** Those are left as they are. The same fault took a numbered list's first number, and so did an outdent that could not move it. The key that ticks flipped each selected item. It now ticks all, and clears them only if all are ticked.

**Test.** "A style that is given to several lines leaves those that have it as they are" in `keys.test.ts`, which failed before.

**Cost.** None.
