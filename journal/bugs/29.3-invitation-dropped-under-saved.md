# 29.3, 32.3: An invitation was dropped under "Saved"

**Found by** the third clients tester, and the tester of the browser's fixes. With the server stalled, someone pressed Add, closed the dialog and opened another conversation. Nobody was added, and nothing was said.

**Cause.** The dialog awaited its look-ups, and then edited a conversation that had been released.

**Fix.** The button says "Adding…" while it waits. Closing the dialog, leaving the page or changing someone else ends the wait at once, and the invitation is decided as it is offline.
If that cannot be done, as for a private reply whose parent the inbox does not list, a toast names who was not added.

**Test.** `invitations.test.ts`: "is made when its dialog closes".

**Cost.** A mistyped address is left to the host if the dialog closes before the answer. The host's refusal takes the typing of that round trip with it, and lists it.
