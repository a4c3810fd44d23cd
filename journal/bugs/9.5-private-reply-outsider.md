# 9.5: A private reply called a new participant an outsider

**Found by** the second record tester. With no fault, a reply to someone who had just been added got a final 403.

**Cause.** It was judged by the local copy of the parent, which was behind.

**Fix.** It asks the parent's host first, as in [5.1](5.1-saved-version-denied.md).

**Test.** `AbsenceTest.aPrivateReplyMayIncludeSomeoneWhomOnlyTheParentsHostKnowsOfYet`.

**Cost.** A private reply that names someone whom the copy lacks takes a round trip to the parent's host.
