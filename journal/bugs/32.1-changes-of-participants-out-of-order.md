# 32.1, 29.2, 29.10: Changes of participants took effect out of order, or never

**Found by** the tester of the browser's fixes (32.1) and the third clients tester.

**How it showed.** Offline, someone was given a role, removed, added as an owner and made a reader, and ended as an owner (32.1). Two role changes from two closed tabs were never sent (29.2).
A stored departure overtook the role change before it, which was then refused (29.10).

**Cause.** A host keeps order only within one writer. [8.13](8.13-role-change-undid-removal.md) gave role changes writers of their own, and [16.3](16.3-late-role-change.md) tried to make every order end the same,
by repeating changes, sharing a writer between tabs, and sorting after a reconnect. Each of the three had a gap.

**Fix.** One rule replaces them. A delta that changes participants has a stored `turn`. It is not sent while another writer's delta with an earlier turn has no answer, if they name the same person or either names their author.
Tabs read each other's deltas from the database, so this holds for living, stopped and closed ones. Each role change has a new writer. Deltas that were stored without a turn go first, role changes ahead of the rest, and those of 29.2 are put back in order.

The Java library had the same fault after a reopening or a `resend`. There the order is that of the writers.

**Rejected.** Role changes in the page's writer: a refusal would take typing with it, and two tabs would still race. Ordering in the server, which would cost nothing while the host is away, and cover two devices: not tried.

**Tests.** The unit `role-changes.test.ts` has 300 seeds of changes, tabs, reloads, adoptions and a host that takes writers in any order. In the browser, "waits for an earlier one that another tab has not sent".
`SavingTest.aChangeOfAParticipantWaitsForAnEarlierWritersChangeOfThatPerson`.

**Cost.** While the host is away, a second change of one person by another writer, or a departure after another writer's change, stays "On this device" and is not held by the server. So does what its writer types after it.
A stopped tab held up such changes in other tabs, until [38.2](38.1-turn-never-ended.md). Each change of participants reads the browser's database once. Two devices have no order between them, nor have two tabs whose storage fails.
