# A backup under load was not one moment

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** A restored backup held a post, but not the three before it.

**Cause.** Conversations were written to the store one by one while entries were still applied, and the view was frozen later still.

**Fix.** `Operator.flushRest` writes what changed meanwhile, in the turn that freezes the view. That turn also checks again that the node serves and that no other backup runs.

**Test.** `BackupMomentTest`, which fails if `flushRest` does nothing.

**What went wrong on the way.** Our first test typed during a simulated backup, and passed without the fix: the simulated flush was too quick for an edit to fall inside it.

**Cost.** One turn of the loop writes the conversations that changed during the flush. It was not timed.
