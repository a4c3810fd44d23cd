# 4.15: Converting Japanese moved it into another's word

**Found by** the editor tester.

**Cause.** A replacement went after the left neighbour in a view that is frozen during a composition.

**Fix.** It goes after the last item that it replaces, also when the delete and the insert are two steps. The first item was considered, but undo would then restore the word in two pieces, around whatever was typed after the replacement.

**Test.** beside-others.test.ts and random-neighbours.test.ts. **Cost.** None.
