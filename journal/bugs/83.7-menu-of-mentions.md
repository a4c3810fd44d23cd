# 83.7: The @ menu offered nobody after a vowel sign or an apostrophe

**Found by** the tester who tried other products' reported faults: `@राज`, `@วิช` and `@O'H`.

**Cause.** What may follow the `@` was only letters, digits and an address's signs.

**Fix.** Marks, joiners and both apostrophes count too. An apostrophe or a hyphen parts words in the name and in what is typed alike, so `@o’hara-d` matches as well.

**Test.** "the menu finds names" in `mentions.test.ts`. **Cost.** None.
