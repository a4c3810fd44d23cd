# An override that never took effect stopped three intact nodes

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** After `proceed-without` and a restart, all three said that only node 0 was restored.

**Cause.** The command stored a new era at once, and a lone new era was taken for a restore.

**Fix.** The command waits in memory for the remaining sibling's report. A node stores the era only with its first leader, and eras of one origin never conflict, which also frees domains that are stuck already.

**Test.** `OperatorSlipTest.anOverrideThatNeverTookEffectIsForgotten` and `anOverrideThatIsInterruptedAtAnyStepLosesNothing`.

**Cost.** A command that has not taken effect must be given again after a restart.
