# 8.13: Changing a role brought back someone who was removed

**Found by** the second clients tester, with the link between two domains paused.

**Cause.** The one operation that sets a role also adds, and the dialog sent it from an old list.

**Fix.** The dialog first sends an edit that changes nothing. When that has come back, the list is the host's, and the role is set only if the person is still on it. Removing them again afterwards was rejected, since they could read meanwhile. Waiting for `Saved` is not enough: it may overtake the changes before it.

**Still open.** A removal within that last round trip is undone as before, and so is one crossed by a program's `setParticipant`. Closing that needs a new operation.

**Test.** role-changes.test.ts. **Cost.** A role change takes two round trips and two versions, and is given up, with a notice, if the host does not answer in 30 s.
