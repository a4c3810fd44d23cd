# A second restore was undone by a node that was left out

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** Two nodes were restored from a file that the domain had been restored from before. The third won the election with the data that was to go.

**Cause.** Era and origin come from the file alone, so both restores looked like one.

**Fix.** A report says whether a node is fresh from a restore, and whether it has committed since. A commit takes two nodes, so one such node beside two fresh ones is a conflict. The message names the fresh nodes, also when the third has the later era.

**Test.** `OperatorSlipTest.aSecondRestoreThatLeavesANodeOutIsNotUndone` and `aNodeLeftOutOfARestoreIsNotNamedAsTheRestoredOne`.

**Cost.** The domain waits until the third node is restored too.

## With overrides on both sides

**How it showed.** If the third node was overridden, and had been through an override of its own since the first restore, both histories had one origin and one era. It returned, and served a mixture.

**Fix.** The first leader after a restore has always logged a random epoch, for other domains. Reports now carry it (`historyId`), and two that differ count as two origins. Until the epoch is committed,
two restored nodes without one conflict with a third that has committed past both their logs. A node that was only paused or cut off compared nothing, since only a start does. It now starts over when it hears a sibling that went on without it.

**Test.** `OperatorSlipTest.aNodeLeftOutOfASecondRestoreIsToldApartAfterOverridesOnBothSides`, and `SecondRestoreTest` for the real epoch.

**What went wrong on the way.** The epoch alone left the marked test failing, since that commits nothing after the second restore.

**Cost.** The node waits, and names both sides, until an operator empties it. A starting node answers probes only once it has found its epoch or applied its log.
