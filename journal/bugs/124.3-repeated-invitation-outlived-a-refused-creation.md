# 124.3: An invitation that was repeated from `refused` let its guest into the old conversation

**Found by** the tester of the clients, a model. A Java program created a conversation under a name that was taken, and invited Cat. It heard of the invitation's refusal first, while `isEditable()` was true, and invited once more. Cat could read the old conversation.

**Cause.** The fix of [115.4](115.4-invitation-outlived-a-refused-creation.md) ran the invitations' listeners before the creator was marked as refused.

**Fix.** The creator is marked first, so every listener finds the conversation loading. They hear in the same order as before.

**Tests.** `RefusedCreationTest.aListenerCannotInviteAgainAsItHearsOfThat`, seen to fail first, and servers/java_retried_invitation_outlives_a_refused_creation.py. It costs nothing.
