# 153.2: What was written after a removal or a ban reached that person

**Found by** the testers of access and of the core, both models. A Java program banned someone and wrote a secret in its next edit. Another program removed someone in one editor, and typed in a second over the same socket. With no fault, that person was sent the secret.

**Cause.** Java's `Draft` joined both edits into one delta, which is the last that the person is sent. At a follower, a removal that was not its writer's first delta had no place until it was applied, and the key behind it was hurried meanwhile.

**Fix.** An edit that removes or bans ends its delta. The follower's fix is that of [153.1](153.1-invitation-overtook-a-deletion.md), which has the rule and its cost.

One edit is not split: what it writes after a removal is still in that delta. An edit is all or nothing, and the half behind a step down would be refused. Invitations still share deltas, so that adding thousands takes few.

**Tests.** `AccessOrderTest.noLaterEditSharesARemovalsDelta` and `aRemovalThatIsStillBeingHeldKeepsItsPlaceBetweenTwoEdits`, both seen to fail, and the testers' two scripts in tests/system.
