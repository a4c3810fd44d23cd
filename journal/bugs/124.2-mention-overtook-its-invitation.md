# 124.2, 120.4: A mention overtook the invitation that waited in its client

**Found by** the testers of the clients and of records, both models. A program called `create`, `invite` and then mentioned its guest, who got no mention. So it was after a reconnection, if something had been typed before the invitation, and in Java for `edit`, `invite`, `edit` in one turn.

**Cause.** An invitation has a writer of its own, and the server keeps only the order of what it has been given. The invitation waited for the creation's answer, or was sent after the older writer's backlog, or the mention joined a delta from before it.

**Fix.** An edit that mentions someone whom the client is inviting, or everyone, is not sent until that invitation is held or has its answer. In TypeScript it takes a turn, which is stored, so the order holds after a reload. In Java it starts a new delta (`Writer.follow`). Plain typing waits only if it is behind such a mention.

Two circles were avoided. Another tab's text is never waited for, since nobody would repeat it if that tab stopped. In Java, a writer never waits for what lies behind a mention that may be waiting for it.

**Tests.** Three cases in role-changes.test.ts and `SavingTest.aMentionWaitsUntilItsInvitationIsHeld`, all seen to fail first, and the testers' three scripts. Three more cases guard against waiting for ever. A copy of the random test of turns, with mentions and changes of one's own role added, passed 1,500 seeds.

**Cost.** A mention just after its invitation leaves a round trip later, with what is typed after it. If the invitation waits for its own turn, they stay on the device as long. A delta with a mention gathers no more edits.

**Not covered.** From reading: Java's `unsaved()` does not keep this order for the next client, and a mention does not wait for an invitation that only another tab has.
