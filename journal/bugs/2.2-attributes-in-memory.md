# 2.2: Attributes took ten times their weight

**Found by** the API tester. 280,000 characters with 65 short attributes each were within every limit. Loading them again ran every node out of memory, at each start too.

**Cause.** A loaded set of attributes was two strings for each pair: about 100 bytes, where the limit counts 10. Saving and sending also listed every run, and mapped every set, at once.

**Fix.** `Attributes` is one array of UTF-8, which is always smaller than its weight towards the limit. Runs are written one at a time, and the saved form's table remembers 65,536 sets.
The stored format is as it was, so such conversations open.

**Option that lost.** Sharing strings on loading still takes 16 bytes a pair, and does nothing for values that differ.

**Test.** `WeightTest.manyShortAttributesOnEachItem` and `anAttributeOfItsOwnOnEachItem`, which failed on the old code. **Cost.** `Attributes.get` and `asMap` decode their strings.
