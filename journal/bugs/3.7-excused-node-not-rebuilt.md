# An excused node never served again

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** In a domain that had been restored, an emptied node was given `proceed-without`. The excused node returned, and stayed at `catching up`.

**Cause.** The override's era was one above the empty node's own, which was the era that the domain was in already.

**Fix.** It is chosen once the sibling has answered, above the eras and terms of both.

**Test.** `OperatorSlipTest.anEmptyNodesOverrideBeginsAnEraAboveItsSiblings`.

**Cost.** None.
