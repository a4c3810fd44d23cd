# 50.2: Words typed after a replacement landed inside what its undo brought back

**Found by** the fixer of unsteady web tests: with a page's socket 250 ms late, both seeds of random-neighbours.test.ts failed.

**How it shows.** Bob deletes the "a" of "Plan", and later types "X" over "Pln". Ann types " now" after the X, while Bob, who has not seen that, undoes. The result is "Pl nown". No character is lost.
It needs the earlier deletion within the replaced text, and the crossing.

**Cause.** A replacement stands after the first item that it replaces, and so do the words typed after it. Undo puts each later stretch back among its own deleted items, so that what was deleted earlier keeps its place.
It joins the stretches instead if someone's words would come between them, but it can see only those that have arrived.

**Tried.** Always joining the stretches ends this, but then one person alone gets "one世o丗w" for "one世丗wo" by undoing on, which is worse. Putting the replacement after the last item is what caused 13.5.

**Fix.** Undo always joins the stretches across the replacement, so the merge is right whatever crosses it. The letter that was deleted earlier then has its deleted item on the right of the joined copy, so its own undo looks further.
If an item on its right that was deleted *later* has a copy on its left, it goes directly before that copy. The order of the deletions tells it from the replacement and from words typed after that, which lie among the same deleted items and must stay there.
Every page knows the copies from their announcements, so this works when someone else deleted the letter. For that a page also turns down a leap that may hide a copy of what follows its deletion.

A throwaway test had two people take turns at 16 random edits, undos and redos, and counted the runs in which any two letters changed their order.

| Placement | Of 12,000 runs |
|---|---|
| Joining only past someone's words that have arrived (0.3.0) | 31 |
| The fix | 6 |
| The fix, going before the nearest copy that has passed, whenever it was deleted | 6, so it was not kept |

Those six undo one person's deletion among another's later replacements, and lose no letter. One person alone had none in 2,000 runs, before or after.
With edits crossing as well, 36 of 2,000 runs became 43: a letter typed *inside* the old word, unseen by the undo, now follows the whole word, as it always did in a word with no gap.

**Test.** "so does one from which", and "a letter returns to its place", in `crossings.test.ts`. **Cost.** A number for each item, and a look along the deleted items for each stretch that undo restores.
