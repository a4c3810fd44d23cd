# 90.2: A restore showed conversations that a block had hidden

**Found by** the tester of the fixes of access, a model.

**Cause.** [80.11's fix](80.11-restored-block-makes-a-reader-leave.md) let no block judge history that came back, though most blocks were never lifted.

**Fix.** Every block hides such an invitation again, so nothing shows while the old data is still being read. The leader then decides, and logs its verdict (`standing.Declines`). `restore` notes on each block what the old data says of it:

| The old data | Verdict |
|---|---|
| Has the same block | It stays hidden, and the server leaves. That covers invitations from the outage. |
| Lacks it | It is shown. |
| Is lost, or has the block made anew | The history decides. A block would have taken out anyone but a last owner, so only for a last owner does it stay hidden. |

**Test.** Five new cases in `BlockedInvitationsTest`, of which four failed before, and `restore_shows_a_blocked_persons_conversation.py`.

**Cost.** A restore logs one row for each block. In the table's last row, an invitation from the outage is shown, and a last owner who had lifted the block and never wrote must be added again. Nothing that is left tells those from their opposites, as in [U12](U12-restore-without-old-data.md).

[93.7](93.7-blocked-inviter-kept-the-last-owner.md) later ended the exception for a last owner.
