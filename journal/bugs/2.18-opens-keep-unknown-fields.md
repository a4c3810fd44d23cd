# Bug 2.18: opens that carried unknown fields ended a node

Found by the libraries tester. Twenty-three opens, each with 512 KiB of unknown groups, filled the heap.

**Cause.** The parsed `Open` is kept while the conversation is open, and no share counts it.

**Fix.** Unknown fields are discarded at every depth, and an outsize hash is cut to a length that still matches nothing.

**Test.** `ClientFramesTest` in `domain`. **Cost.** None known.
