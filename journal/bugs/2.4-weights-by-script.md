# 2.4: Chinese text ended a node

**Found by** the API tester. Fourteen large conversations, within one account's shares, filled the heap during a search.

**Cause.** The weight was a formula: 3 bytes an item. Outside Latin-1 an item takes 4 in its leaf, beside up to two kept encodings of 3 each. Addresses counted nothing for their length.

**Fix.** Each leaf and packed message states its size, branches sum them, and a `Footprint` follows the sum. Kept encodings and addresses count. A read that unpacks or encodes tells the cache and the
accounts' shares. A loaded message no longer points into the array that it was read from, which kept all of that alive.

**Options that lost.** Ten bytes an item for everyone would cut what Latin users may have open to a third. A packed message's size does not tell its script, so its unpacked size cannot be foreseen.

**What failed.** The heaviest legal conversation, 6.8 million characters with an attribute each, then outweighed the whole cache. It was evicted between the steps of a search, which never ended.
The large document in use now stays, and counts for at most half the cache (`ConversationCacheTest`).

**Test.** `WeightTest` holds the weight against the measured object graph in five states. It is 98 to 121% for text in each script, and up to 243% where strings are shared. Seven of its cases failed on the old code.
Latin text now weighs less than it did, so one of `OpenDocumentsTest`'s stories pastes once more to reach the same weight.

**Cost.** A few additions for each keystroke, and one more copy at a load.
