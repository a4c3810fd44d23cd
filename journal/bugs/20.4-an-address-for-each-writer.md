# Bug 20.4: a saved document repeated an address for each writer

Found by reading, and not shown on the real programs: it takes millions of writes. With the longest addresses, 6,000,000 writers came to about 2 GiB, and encoding that would end every node.

**Cause.** `SavedForm` wrote each writer's author in full, though memory holds it once.

**Fix.** Only an author's first writer has the address, and the others name that writer. A failure to encode no longer ends the node ([20.1](20.1-a-later-step-ended-the-node.md)).

**Test.** `WritersTest.aSaveHoldsAnAddressOnceHoweverManyWritersItHas`.

**Cost.** The saved form is now 5. Form 4 is read as before, so no stored document is discarded.
