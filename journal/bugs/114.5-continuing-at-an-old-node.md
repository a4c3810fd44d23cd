# 114.5: The app cannot continue a conversation at a node of 0.4.0 while an edit is held (open)

**Found by** the tester of upgrades, a model. The dialog showed "There is no field inherited."

**Cause.** A held edit may remove someone, which only a node of 0.5.0 heeds. So the app does not fall back to the earlier call while anything is held.

**Not fixed.** Falling back when each held item has text was considered, but one item can have both text and a removal, and the removed person would get the copy. The dialog now names the cause, and the call works at any upgraded node.

**Test.** `continuing_fails_at_a_node_of_the_last_release.mjs`, marked as a known issue.
