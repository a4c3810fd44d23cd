# 81.12: A block did nothing, undid a friend's invitation, or named what it hid

**Found by** the testers of records and of access, both models.

| How it showed | Cause | Fix |
|---|---|---|
| A block that was made through a fast clock let invitations in. | Its time was compared with the leader's, as a guard against [replay](80.3-replay-reads-the-future.md). | From format 5, its place in the log decides. |
| The server's departure took out someone whom a friend had just added. | The host applied it whatever had come since. | A host at format 5 refuses it if anyone else has set that participant since its base. |
| `/v1/events` named the conversation. | The departure was news for its supposed author. | It is news for nobody, and a declined invitation leaves no row in the inbox. |

A mark, as for role changes, would not do: a reader may set no attribute. But the departure's writer already came from its base's hash, so a host recognises it with no new bytes, also from a 0.4.0 follower.

**Test.** `BlockedInvitationsTest`.

**Cost.** The host reads up to 10,000 versions for such a departure. Earlier hosts still apply it.
