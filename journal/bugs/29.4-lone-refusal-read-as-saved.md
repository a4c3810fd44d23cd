# 29.4: One refused deletion or removal read as "Saved"

**Found by** the third clients tester. A held deletion was refused while another conversation was open. A toast passed, and the status was "Saved".

**Cause.** The fix of [4.20](4.20-mistyped-invitation.md) listed nothing for a lone change, taking the reason to say enough.

**Fix.** Every refused change is listed under "Not all saved" until it is discarded.

**Tests.** In the browser, `role-changes.test.ts` and `refusals.test.ts`. The first had expected "Saved". **Cost.** One more notice to discard.
