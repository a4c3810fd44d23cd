# 4.20: Inviting again ignored the chosen role

**Found by** the outages tester. Someone added again as a reader stayed an editor.

**Cause.** The dialog repeated the old role, so that an editor could repeat an owner's invitation.

**Fix.** It uses the chosen role, and tells an editor that only an owner can invite an owner again.

**Test.** standing.test.ts. **Cost.** An editor can no longer repeat an owner's invitation from the app.
