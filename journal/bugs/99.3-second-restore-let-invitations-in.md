# 99.3: After a second restore, a block let in invitations from the outage

**Found by** the tester of the API, a model.

**Cause.** Only old data of the backup's own epoch could show that a block had stood. At a second restore the latest data is of another epoch, and it covers the first's, whose findings are then skipped.
The first guess, that whole rows were compared, was only half of it.

**Fix.** The three fates are gone. Old data says *since when* a block has stood, and an invitation from then on is declined. Data that was itself restored passes on what its restore found, and at least vouches for the time since it began.
That also mends a block that was lifted and made anew, and one that the first restore brought back, with or without old data.

Trusting any later data that has the block lost: a lifted block is in it too, and would have made its owner leave what he had accepted ([80.11](80.11-restored-block-makes-a-reader-leave.md)).

**Test.** `BlockedInvitationsTest.soDoesOneThatAnEarlierRestoreBroughtBack` and `aBlockThatWasMadeAnewStopsWhatCameSince`, which failed before, and `second_restore_lets_a_blocked_inviter_in.py`.

**Cost.** For a block with a gap, the host's clock decides on which side an invitation lies. One that is fast by more than the time from an invitation to the new block makes someone leave who had never written there.
