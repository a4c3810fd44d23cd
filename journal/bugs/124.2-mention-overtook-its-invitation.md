# 124.2, 120.4: A mention overtakes the invitation that waits in its client

**Found by** the testers of the clients and of records, both models. A program called `create`, `invite` and then mentioned its guest, who got no mention. So it was after a reconnection, if something had been typed before the invitation, and in Java for `edit`, `invite`, `edit` in one turn.

**Cause.** An invitation has a writer of its own, and the server keeps only the order of what it has been given. The invitation waited for the creation's answer, or was sent after the older writer's backlog, or the mention joined a delta from before it.

**What was tried.** In 0274f09f (TypeScript) and fd56dd91 (Java), an edit that mentioned someone whom the client was inviting, or everyone, was not sent until that invitation was held or had its answer. Its writer's later edits waited behind it. The testers' three scripts passed.

**Why it was undone.** While the host was away, that kept typing on the device ([130.4, 130.5](130.4-mention-kept-typing-on-the-device.md)), which is worse than a missed mention. No time was left for another fix and its test by a tester. Java's wait was undone from reading alone: an invitation that follows a removal or another invitation of that person, or a change of the account itself, is not sent until the host answers that. So a mention, and the typing behind it, would wait as long.

**Fix.** With the one rule of [153.1](153.1-invitation-overtook-a-deletion.md), all typing waits until an invitation before it is held. That is safe now, because no invitation waits for the host's answer any more, and a tab can learn what is held of another's.

**Tests.** clients/mention_overtakes_an_invitation_that_waits_in_the_client.mjs, clients/offline_mention_overtakes_its_invitation.mjs and servers/java_mention_overtakes_its_invitation.py.
