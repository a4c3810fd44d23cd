# Bug 2.7: listing refused text ended a node, or froze it

Found by the API tester. With 100 MB refused from one editor, `GET /v1/refused` ran the node out of memory, so the text could be neither read nor discarded. With 1.2 MB of refused deletes it held the loop for 12 s.

**Cause.** A page ended only between writers, a step was 512 rows of up to 256 KiB, and each character was a boxed number. A refused delta has passed no limit on touched items, and each delete walked all that it covered.

**Fix.** Steps of listing and discarding go by bytes. `TypedItems` keeps stretches in a balanced tree, so a step costs a logarithm whatever it covers or moves.
A page ends at a weight of 16 MiB. A writer with more is listed in parts, whose ids end with their last delta's number, and discarding one shows the next.
The call counts as 24 MiB of its account's share unless the account has little.

Setting passages aside once a delta had cost too much would have been simpler, but would have brought deleted letters back after an ordinary replace-all.

**Tests.** `TypedTextTest.aStepCostsLittleHoweverMuchItCoversOrMoves` and `anyEditsReadAsTheyWouldInTheMessage`; `StoredRefusedTextTest.oneWritersTextOfSeveralPagesIsReadAndDiscardedInParts`.

**Cost.** A deletion in one part does not reach the text of an earlier part. Each listing makes one more short scan of the store.
