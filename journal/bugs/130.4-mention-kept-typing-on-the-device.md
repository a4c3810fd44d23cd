# 130.4, 130.5: A mention kept all later typing on the device while the host was away

**Found by** the tester of the app's fixes, a model. Bob changed a participant's role twice, mentioned her and typed on (130.4). Or he invited two people in two tabs, and mentioned everyone (130.5). His server held none of what followed. No release had this.

**Cause.** The fix of [124.2](124.2-mention-overtook-its-invitation.md) made a mention wait until its invitation was held. It took any waiting role for an invitation, also one that itself waited for the host's answer. And a tab never learns that another tab's delta is held.

**Fix.** That wait is undone, in both libraries. The fixes of 120.3 and 124.3, from the same commits, stay.

**Tests.** clients/mention_keeps_typing_on_the_device_while_the_host_is_away.mjs and clients/mention_waits_for_another_tabs_held_invitation.mjs, which the tester saw fail.

**Cost.** 124.2 and 120.4 are open again.
