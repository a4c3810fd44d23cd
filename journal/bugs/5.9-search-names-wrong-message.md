# Search named the wrong message, and missed a word of the first line

**Found** by the API and editor testers, independent models.

**Cause.** A search ended once each word had been seen anywhere. It read the first line's marker as a line break, even inside a word.

**Fix.** It goes on until one message has all the words, counting across the pieces of a long one. Searches and snippets leave the marker out.

**Test.** `InboxTruthTest.theMatchIsTheMessageWithTheMostWordsEvenIfTheTitleHasThem` and `aFirstLinesMarkerInsideAWordDoesNotBreakIt`.

**Cost.** A conversation that matches, but in no single message, is read whole. Search filters are made again.
