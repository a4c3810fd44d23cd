# 38.5: Leaving the page during "Adding…" dropped the invitation

**Found by** the tester of the changes of participants' turns.

**How it showed.** With the server stalled, someone pressed Add and then the browser's Back, or left for another page. Nobody was added, at best with a passing toast.

**Cause.** The fix of [29.3](29.3-invitation-dropped-under-saved.md) relied on a capturing listener to run first. Chromium runs the window's listeners in the order in which they were added.
So the conversation was released, or the last write was made, before the invitation became an edit.

**Fix.** `route.ts` adds the window's first listeners for these events when it loads, and the dialog subscribes to those.

**Tests.** In the browser, "it is also made when the page goes elsewhere with the dialog open". `7bc1dc8d:finds/clients/leaving_the_page_drops_a_waiting_invitation.mjs`.

## A tab that closes, or goes to another site

That still dropped the invitation (4 of 4 with the script's `LEAVE=close` and `LEAVE=blank`). It was stored nowhere until it was an edit, and a page that is going cannot count on a write.

**Fix.** Add stores it at once, unsent, as a delta with a writer of its own (`stored-invitation.ts`). If the tab goes, the next one sends it like any other. When the check ends, one write drops it and stores the edit.
An invitation to a private reply must not be sent unchecked. It is stored as a refusal (`last-words.ts`), which the next tab lists under "These changes were not saved".

Storing only the addresses, and inviting again from the next page, was rejected: if the first page's edit had got through, that could add someone again after their removal.

The same could still happen if a tab died after its edit was sent and before that one write ended. So a change of participants now waits for the write, unless the disk hangs (`stored-invitations.test.ts`).

**Tests.** In `invitations.test.ts`: "the next page makes it", and "an unchecked invitation to a private reply".

**Cost.** One more write on the device for each press of Add.
