# 38.1, 38.2: A change of participants waited for ever for another tab

**Found by** the tester of the changes of participants' turns. The fix of [32.1](32.1-changes-of-participants-out-of-order.md) caused both.

**How it showed.** One tab's role change was saved by the host. In another, that person's removal and all later typing stayed "On this device", with every server up.
The first tab's disk had been full when its answer came (38.1), or its process was stopped (38.2).

**Cause.** The waiting tab took a row in the browser's database for a change without an answer, and only the row's owner could end that.

**Fix.** After 2 s the waiting tab sends the earlier changes itself, unchanged, in turn, and each behind its writer's earlier deltas. A repeat gets its first answer, which the tab notes in memory.
It does not store, delete, show or carry on those deltas, so a writer still has one tab, and that tab hears a refusal for itself.

**Rejected.** Adopting the deltas: their tab may wake and type on. Trying the failed deletion again: it would end 38.1 alone, and the row goes with the tab's next write.

**Tests.** In the unit `role-changes.test.ts`, the four about "a stopped tab's" changes. `tests/system/clients/full_disk_leaves_a_turn_that_never_ends.mjs` and `stopped_tab_holds_typing_behind_a_saved_change.mjs`.

**Cost.** About 2.5 s for each change that must be repeated in turn. While the host is away, the server gets one more copy of those deltas from each waiting tab.
A tab that is looking for a delta that the server called malformed repeats nothing.
