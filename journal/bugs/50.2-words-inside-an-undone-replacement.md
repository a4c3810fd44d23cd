# 50.2: Words typed after a replacement landed inside what its undo brought back

**Open.**

**Found by** the fixer of unsteady web tests: with a page's socket 250 ms late, both seeds of random-neighbours.test.ts failed.

**How it shows.** Bob deletes the "a" of "Plan", and later types "X" over "Pln". Ann types " now" after the X, while Bob, who has not seen that, undoes. The result is "Pl nown". No character is lost.
It needs the earlier deletion within the replaced text, and the crossing.

**Cause.** A replacement stands after the first item that it replaces, and so do the words typed after it. Undo puts each later stretch back among its own deleted items, so that what was deleted earlier keeps its place.
It joins the stretches instead if someone's words would come between them, but it can see only those that have arrived.

**Tried.** Always joining the stretches ends this, but then one person alone gets "one世o丗w" for "one世丗wo" by undoing on, which is worse. Putting the replacement after the last item is what caused 13.5.
What is left is to note this crossing and move the later stretches afterwards. That was not tried.

**Test.** unit/open-bugs.test.ts, expected to fail. random-neighbours.test.ts met the crossing only by chance, and now waits until Bob sees Alice's words before he undoes.
