# 4.14: A selection or a drag deleted another's typing

**Found by** the editor tester.

**Cause.** A selection's start held to the item on its left, so it grew. A drop deleted today's selection and inserted the data from the drag's start.

**Fix.** A selection runs from the first to the last of its own items that are left. A move inserts what it deletes. Text typed in the middle of a selection is highlighted, and goes with it.

**Test.** beside-others.test.ts and random-neighbours.test.ts. **Cost.** None.
