# One letter with 64 attributes blocked every successor

**Found by** a tester, which is a model, on 0.6.0.

**How it showed.** `POST C/successor` got 400, "a step may have at most 64 attributes", and named no message.

**Cause.** A copy adds `copied` to a message's first and last letter, and `silent` to a mention, all in one insert. Formats can also heap any number on a letter.

**Fix.** What one step does not hold follows in a format, in the same delta. A letter with over 126 attributes is copied without any, as one with over 64 KiB of them was already. Every copy that worked before has the same deltas, so repeats across the upgrade are recognised.

Dropping one attribute to make room lost, since it would silently change text that was within the limits.

**Test.** `SuccessorTest.aLetterKeepsMoreAttributesThanOneStepHoldsUnlessFormatsHaveHeapedThem`.

**What stays.** A conversation that has 64 attributes of its own, or 256 KiB of them, gets no successor until some are removed. The error names the limit.
