# 35.1: An emoji over parts of two list items deleted the first item's other words

**Found by** the developers, with a test for 29.6. "two" and "the" were selected in the items "one two" and "the menu", and an emoji was picked. The host saved " menu".

**Cause.** ProseMirror replaces a selection over several lines itself for a key or a composition, but leaves other text, as from an emoji picker, to the browser. Each item is a list of its own. Chromium merged the two lists, and ProseMirror read back only one item.

**Fix.** The editor replaces such a selection itself.

**Test.** "an emoji over the end of" in `compositions.test.ts`, and `7bc1dc8d:finds/clients/emoji_over_two_list_items_deletes_words.mjs`. **Cost.** One check for each key.
