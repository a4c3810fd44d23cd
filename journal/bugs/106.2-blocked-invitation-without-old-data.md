# 106.2: With all old data lost, a blocked person's invitation from the outage is shown

**Found by** reading, with the fix of [90.2](90.2-restore-shows-what-a-block-hid.md). It is open. The same happens if [only one node of three](110.5-lagging-data-vouched-for-a-block.md) has old data.

**Cause.** Two stories give the restored domain the same backup and the same history. In one the block stood, and the domain was down when the invitation came. In the other it was lifted, and its owner read the conversation. Only the lost data had the lifting, or the time of the failure.

**Attempt.** A block of which nothing is known was taken to have stood. This story then passed, and `aBlockThatARestoreBringsBackStopsOnlyNewInvitations` failed: the server left a conversation that its user had accepted, which nobody there can undo.
Hiding it without leaving would keep that user out too, until he thought of lifting the block again. Showing it costs the other one a dismissal.

**Test.** `BlockedInvitationsTest.aBlockStopsAnInvitationFromTheOutageThoughAllOldDataIsLost`, which is expected to fail.
