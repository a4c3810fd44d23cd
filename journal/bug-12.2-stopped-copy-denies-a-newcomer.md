# 12.2: A stopped copy answers 404 to someone invited since (open)

**Found by** the tester of the fixes to reads, a model, after a restored host had lost a version that a follower held.

**Cause.** `Absence` takes a stopped copy's list of people as final for anyone who is not on it. A 503 would tell a stranger that the name exists (2.10).

**Not fixed,** for lack of time. The follower would have to ask the host whether the caller takes part. It asks that only while it fetches, and the host answers only "yes".

**Test.** `finds/record/stopped_copy_denies_a_new_participant.py`, which is expected to show it.

`OpenBugsTest.aStoppedCopyDoesNotDenySomeoneWhoWasInvitedSince` is expected to fail.
