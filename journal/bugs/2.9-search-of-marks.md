# A search over a run of combining marks froze a node

**Found** by the API tester, an independent model. One search over 40,000 Tibetan vowel signs held a node for 13 s.

**Cause.** Unicode normalisation sorts a run of marks in quadratic time.

**Fix.** `Folding` folds a run of over 32 marks in parts. Messages, titles, queries and snippets all go through it.

**Test.** `TextTest.marksAreReorderedOnlyWithinAShortRunSoThatFoldingIsLinear`.

**Cost.** Two spellings of a run of over 32 marks may no longer match each other. Search filters are made again.
