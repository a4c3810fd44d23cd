# 13.1: A role change is lost by leaving or reloading

**Found by** the tester of the editor's fixes. Offline, the status said "On this device". After a reload it said "Saved", and the role was unchanged. Opening another conversation within the round trip lost the change too, with the notice "The conversation is not open."

**Cause.** Since the fix of 8.13, a role change waits in the page's memory until an edit that changes nothing has come back. The status is that edit's, and a conversation that was left was released as soon as that edit was saved.

**Fix, in part.** A conversation stays open until its role changes are made or given up, and the browser asks before closing a page that has one.

**Still open.** A reload that is confirmed, signing out or a crash loses the change unsaid. It needs storing on the device, or an operation that sets a role without adding.

**Test.** role-changes.test.ts. finds/clients/role_change_is_lost_by_a_reload.mjs shows the rest. **Cost.** None.
