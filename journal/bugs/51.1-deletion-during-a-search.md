# 51.1: A deletion during a search hid a match

**Found by** a tester, a model, as a lead from reading the code. A fixer showed it.

**How it showed.** While 20,000 characters came and went at the start of a long message, 47 of 431 searches missed its last word, which every version held.

**Cause.** A search reads a message in pieces of 40,000 characters, and edits are applied between them. It kept its place as a visible position, so a deletion moved unread text to before that place.

**Fix.** Before each piece it goes back by as many items as were deleted from the message since the last. Items are never deleted twice, so it still ends. Messages keep their order, and so the place among them needs no such care.

**Test.** `SearchTest`, and `7bc1dc8d:finds/record/deletion_during_a_search_hides_a_match.py`.

**Cost.** Some text is read twice.
