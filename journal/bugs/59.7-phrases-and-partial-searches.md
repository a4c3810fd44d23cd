# 59.7 and 59.8: A phrase found nothing, and a partial search seemed complete

**Found by** a tester, a model. Search is due for a new index, so both fixes are small.

**59.7.** A query was split at blanks, so `"fail over"` looked for `"fail` and `over"`. Words between quotation marks, straight or curved, are now one term, which matches with any blanks or line breaks between them.
The closing mark may be missing, since the app searches as one types. A mark inside a word, as in `5"`, stays text. The stored filters hold the text's own blanks, so a phrase is checked against them only within its words. That keeps the filters of 0.3.0 valid.
Like a word, a phrase may begin or end inside a word.

**59.8.** `Order` keeps an account's 200,000 most recent conversations, and dropped the rest without a trace. It now remembers that it has. Every page says `partial`, `/unread` says `more`, and the app says so under the results.
Searching the rest would need a second walk over the store, in another order, which the index will make pointless.

**Tests.** `InboxTest.wordsInQuotationMarksAreFoundAsAPhrase` and `anInboxThatLeavesOutItsOldestConversationsSaysSo`, and `search.test.ts` in a browser.
