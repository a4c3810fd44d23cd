# 8.13: Changing a role brought back someone who was removed

**Found by** the second clients tester, with the link between two domains paused.

**Cause.** The one operation that sets a role also adds, and the dialog sent it from an old list.

**First fix, in part.** The dialog sent an edit that changes nothing, and set the role once that had come back. It left the last round trip and every program open, and caused [13.1](13.1-role-change-lost.md) and [16.3](16.3-late-role-change.md).

**Fix.** A new operation would stop followers of 0.2.0. So both libraries put a mark, the removal of an attribute that nobody sets, before a `set_participant` for someone whom they list. From log format 3 the host refuses a marked one that would add.
A refusal takes its writer's later deltas with it, so the app gives each person's role changes a writer of their own.

**Rejected.** Removing them again afterwards, since they could read meanwhile. Refusing, with no mark, any addition whose base is older than a removal: the host would have to find removals in history, and would refuse real invitations, such as a `PUT` that follows a held `DELETE`.

**Tests.** `InvitationTest.aRoleChangeThatCrossesARemovalAddsNobodyButALaterInvitationDoes`, and both `role-changes.test.ts`.

**Cost.** A new refusal code, and one more operation in each role change. A host on 0.2.0 ignores the mark, so there the app has lost the first fix's guard. The HTTP API's `PUT` still adds or changes, as it says.
Past a limit on writers, a new writer may set no attribute, so a library cannot make an owner there; the HTTP API can.
