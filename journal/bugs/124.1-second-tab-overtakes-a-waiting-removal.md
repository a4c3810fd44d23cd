# 124.1: A second tab's typing overtakes a removal that waits on the device

**Found by** the tester of the clients, a model. While the host is away, Bob makes Cat a reader and then removes her. The removal waits in its tab for the first change's answer. He types a secret in a second tab, which sends it at once, so Cat is sent it. Typing in the same tab waits, as it should.

**Cause.** Only deltas with a turn ask the shared store what they must follow. The server cannot keep the order of a removal that it has not been given.

**What was tried.** A prototype gave every edit a turn if the store is shared, and made text follow any earlier removal. In a unit test of two tabs, the secret then waited. But the store does not say what the server holds. So in a second test, typing behind another tab's removal that *was* held was still unsent after a minute: it would stay on the device for a whole outage. Each keystroke also waited for a write and a read of the store. The prototype was dropped, and never ran in a browser.

Sending the removal once the first change is held was not tried. It would rely on an order that 0.4.0 does not keep.

**Fix.** It came with the one rule of [153.1](153.1-invitation-overtook-a-deletion.md). A removal leaves once the change before it is held. For one that is still on the device, a tab notes the turn of each change of access in `localStorage`.
Another tab's next edit sees that, takes a turn, and reads the database once. It repeats what is ahead of it at once, and so hears from the server itself that this is held. That is what the prototype lacked.

**Cost.** Each edit reads one key of `localStorage`. After a change of access in one tab, the first edit to each conversation in another waits for a write and a read of the database, and for a round trip if the change is unsaved.

**Test.** clients/second_tab_overtakes_a_removal_that_waits_on_the_device.mjs, and "typing follows another tab's unsent removal" in role-changes.test.ts.
