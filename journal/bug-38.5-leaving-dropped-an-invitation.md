# 38.5: Leaving the page during "Adding…" dropped the invitation

**Found by** the tester of the changes of participants' turns.

**How it showed.** With the server stalled, someone pressed Add and then the browser's Back, or left for another page. Nobody was added, at best with a passing toast.

**Cause.** The fix of [29.3](bug-29.3-invitation-dropped-under-saved.md) relied on a capturing listener to run first. Chromium runs the window's listeners in the order in which they were added.
So the conversation was released, or the last write was made, before the invitation became an edit.

**Fix.** `route.ts` adds the window's first listeners for these events when it loads, and the dialog subscribes to those.

**Tests.** In the browser, "it is also made when the page goes elsewhere with the dialog open". `finds/clients/leaving_the_page_drops_a_waiting_invitation.mjs`.

**Cost.** None.

**Still open.** That mends Back and other moves within the app. A tab that closes without `beforeunload` still drops the invitation without a word (4 of 4 with the script's `LEAVE=close`).
Going to another site now asks first, but drops it if the person goes on (4 of 4 with `LEAVE=blank`). The invitation is stored nowhere until it is an edit,
and making it one as the page goes was not enough, probably because its write does not reach the disk. Storing it at the press of Add was not tried.
`web/test/browser/open-bugs.test.ts` has a test that is expected to fail.
