# 81.4: Dismissing an invitation made a removed person the only owner

**Found by** the access tester, a model. Ann handed a conversation to Bob and was removed. Bob dismissed it before his server had heard, which made Ann owner again.

**Cause.** The heir came from the follower's copy, and the delta had no role-change mark, so the host took it for an invitation. `PUT` of a new role had the same hole.

**Fix.** `program.RoleMarks` marks both, from format 5, since a 0.4.0 sibling would call the repeat of a marked write another request. A repeat matches either form. Nobody whose departure is held is chosen as heir.

A `PUT` of the role that someone is listed with stays unmarked, as does one that follows a held removal: both can only mean an invitation. So does any past 4,000,000 writers, where a mark may be refused.

**Test.** `StaleCopiesTest`.

**Cost.** A dismissal that crosses its heir's removal is refused with `removed`, and must be made again. `host.Lowerings` still names an heir unmarked, since after a restore it must be able to add one.
