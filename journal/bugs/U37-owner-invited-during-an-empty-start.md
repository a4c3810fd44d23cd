# U37: An owner who was invited during an empty start was called unknown

**Found by** the developer of [an earlier fix](2.14-empty-start-deposes-owner.md), a model, who listed it as a cost. An editor could then take over for good.

**Cause.** Only invitations from before the start were spared.

**Fix.** A domain without any account makes no statement that would allow a takeover. The review waits for its first account, or is lost with the restore.

**Test.** `LostAccountsTest`. **Cost.** An operator who adds accounts to such a domain has declared it real, and the owner is then called unknown.
