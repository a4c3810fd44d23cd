# 88.1: Two titles typed key by key were mixed

**Found by** the tester of the editor's fixes. "Team lunch" and "Team party" were saved as "Team partylunch maeT", and nobody was told.

**Cause.** Since 83.19 a field took in every title that had not crossed a key, even a single letter at its caret. The test that forbade this had been weakened.

**Fix.** Keys at the caret or in the selection, and letters joined to the front of a word, are taken in only once the title has stood for a second. Those at the caret also wait for one's own typing to pause. Whoever types before that goes on in their own title, and both are told. Words elsewhere, a paste and a closing stop are still taken at once. A caret after an unsaved blank stays after it.

**Tests.** `beside-others.test.ts` has the weakened test back, and two titles typed key by key. `two_titles_typed_at_once_are_mixed.mjs` has two real pages.

**Cost.** Two additions at one place within 3 s are not both kept, as in 0.4.0. It is still a guess: a first change of over three letters passes for a paste, and half a word at the title's other end is taken in.
