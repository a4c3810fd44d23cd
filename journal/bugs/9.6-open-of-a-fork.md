# 9.6: An open of a forked conversation got no answer

**Found by** the second record tester, for someone who was not in the follower's copy.

**Cause.** The open waited for an inquiry that a forked copy never sends.

**Fix.** A stopped copy answers from what it holds: see [5.1](5.1-saved-version-denied.md). That is wrong for someone who was invited since, which is 12.2.

**Test.** `AbsenceTest.anOpenOfAForkedCopyThatLacksTheInvitationIsAnswered`.

**Cost.** None.
