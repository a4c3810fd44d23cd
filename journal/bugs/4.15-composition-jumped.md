# 4.15: Converting Japanese moved it into another's word

**Found by** the editor tester.

**Cause.** A replacement went after the left neighbour in a view that is frozen during a composition.

**Fix.** It goes after an item that it replaces, also when the delete and the insert are two steps. That was the last at first, so that undo would restore the word in one piece, which caused 13.5. Now it is the first.

**Test.** beside-others.test.ts and random-neighbours.test.ts. **Cost.** None.
