# 111.4: a successor had someone who was removed in another tab

**Found by** the tester of the editor's fixes. With the host away, Bob's removal of Carol waited on his device. He continued the conversation in a second tab, and she was an editor there.

**Cause.** The dialog read only its own tab's changes, and the server had not got this one.

**Fix.** On Continue it reads the unanswered changes of all tabs from the device, and applies their removals and demotions.

**Test.** clients/successor_misses_a_removal_that_waits_in_another_tab.mjs. **Cost.** One read of the device's store. If that fails or hangs, only the tab's own changes count. The dialog's list still shows the person who will be left out.
