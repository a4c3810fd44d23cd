# 44.5: Dragging words to the search box deleted them from the message

**Found by** the clients tester.

**How it showed.** A word dragged from someone's message to the search box left that message, for everyone. A word dragged from the title left the title.

**Cause.** The browser moves text between fields, and the app let its `deleteByDrag` through.

**Fix.** A message cancels that event, since it makes its own moves. The title cancels it unless the words were dropped in the title.

**Test.** "words dragged to the search" in `clipboard.test.ts`, and `7bc1dc8d:finds/clients/dragging_words_to_the_search_deletes_them.mjs`.
