# 81.8: After a refused creation, the Java client invited to the old conversation

**Found by** the tester of gateways. A program created under a taken name and called `invite`. The guest then read the conversation that had the name.

**Cause.** An invitation has a writer of its own on version 0, whose hash depends only on the name. It waited for the creation's answer, and a refusal released it too.

**Fix.** The writers that wait for a creation are refused with it, also after `resend`. They go first, so `unsaved()` never has one without its creation.

**Test.** `RefusedCreationTest`, which failed before.

**Cost.** None.
