# 16.3: A waiting role change overrode a later removal and invitation

**Found by** the apps tester. With the host away, an owner chose Owner by mistake, removed that person and added them as a reader. They ended as an owner.

**Cause.** The first fix of [8.13](8.13-role-change-undid-removal.md) made the edit after its wait, and so behind all later edits.

**Fix.** That wait is gone, but a role change has its own writer, which the host may take after the page's. So a later `setParticipant` for that address is repeated by that writer, and either order ends the same.
After a reconnect role changes are sent first. Refusing the invitation until the change was saved was tried, and dropped because inviting should work offline.

**Tests.** The unit `role-changes.test.ts`: "an invitation stands" and "sent ahead of the removal". **Cost.** One more version in that case.

The rule of [32.1](32.1-changes-of-participants-out-of-order.md) has since replaced this fix and its tests.
