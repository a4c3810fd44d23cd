# 140.8: In a crowd, writers had no names and silent readers had

**Found by** a tester, a model: of 300 writers among 5,000 participants, 229 had none.

**Cause.** Three lists were cut without regard to who writes: a domain's own 1,000 names, the 1,000 that it tells its host, and the host's equal share for each member, which is four names among 250 domains.

**Fix.** Authors go first in the first two. A host keeps up to 1,000 writers' names besides each member's share, and a member takes 3,000 names from its host in place of 2,000. Only the document knows the authors, so it is loaded, but only where a list would be cut. No message between domains changed.

The first fix asked the leader's document, which at a member is only as new as that node has checked. Its test passed while the leader happened to be the writers' node, and failed in CI. The document is now brought up to date first, in slices.

**Test.** `NamesTest.writersHaveNamesAmongMoreReadersThanAreNamed`, whose writers use a node that does not lead. It failed before each fix.

**Cost.** Past 1,000 writers of one domain, or 1,000 of all the host's members, some still have no name. A host or member on 0.5.0 cuts as before.
