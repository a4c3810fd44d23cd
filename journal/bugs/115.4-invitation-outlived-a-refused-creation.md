# 115.4: The Java client's invitation outlived a refused creation

**Found by** the tester of clients, a model. A program created a conversation under a name that it had used, and invited someone a few milliseconds later. The guest was added to the old conversation, in 34 of 80 tries.

**Cause.** The old history arrives before the refusal. The fix of 81.8 dropped only invitations that were made on version 0.

**Fix.** Every later writer that is still unsent is refused with the creation.

**Tests.** `RefusedCreationTest`, whose new case failed before, and the tester's script. It costs nothing.
