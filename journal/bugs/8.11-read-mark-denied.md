# 8.11: A read mark for a saved version was refused

**Found by** the second clients and record testers. With no fault, a follower answered 400.

**Cause.** `PUT C/read` went by the local copy, and did not ask the host.

**Fix.** It asks, as in [5.1](5.1-saved-version-denied.md).

**Test.** `AbsenceTest.callsFindAnInvitationAndAVersionThatOnlyTheHostHasYet`.

**Cost.** A read mark for a version that the copy lacks takes a round trip to the host.
