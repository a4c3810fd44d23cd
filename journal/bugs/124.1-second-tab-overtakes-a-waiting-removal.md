# 124.1: A second tab's typing overtakes a removal that waits on the device (open)

**Found by** the tester of the clients, a model. While the host is away, Bob makes Cat a reader and then removes her. The removal waits in its tab for the first change's answer. He types a secret in a second tab, which sends it at once, so Cat is sent it. Typing in the same tab waits, as it should.

**Cause.** Only deltas with a turn ask the shared store what they must follow. The server cannot keep the order of a removal that it has not been given.

**What was tried.** A prototype gave every edit a turn if the store is shared, and made text follow any earlier removal. In a unit test of two tabs, the secret then waited. But the store does not say what the server holds. So in a second test, typing behind another tab's removal that *was* held was still unsent after a minute: it would stay on the device for a whole outage. Each keystroke also waited for a write and a read of the store. The prototype was dropped, and never ran in a browser.

Sending the removal once the first change is held was not tried. It would rely on an order that 0.4.0 does not keep.

**What a fix needs.** Tabs must tell each other, without a read for each keystroke, of a removal that the server does not hold, and when it does. That is new state on a keystroke's path, and no time was left to have it tested.

**Test.** clients/second_tab_overtakes_a_removal_that_waits_on_the_device.mjs, tagged `known issue`.
