# 13.1: A role change was lost by leaving or reloading

**Found by** the tester of the editor's fixes. Offline, the status said "On this device". After a reload it said "Saved", and the role was unchanged. Opening another conversation within the round trip lost the change too, with the notice "The conversation is not open."

**Cause.** After the first fix of [8.13](8.13-role-change-undid-removal.md), a role change waited in the page's memory until an edit that changes nothing had come back. The status was that edit's.

**First fix, in part.** The conversation stayed open until its role changes were made, and the browser asked before closing the page. A confirmed reload, signing out or a crash still lost the change unsaid.

**Fix.** The host now checks what the page waited for, so a role change is a delta at once, and is stored, held and resent like typing. The wait is gone.

**Tests.** `role-changes.test.ts`, in the browser ("outlasts a reload") and among the unit tests. **Cost.** See 8.13.
