# 80.15, 82.14 and 81.16: Maps of other origins

**Found by** the second core tester.

| Bug | How it showed | Cause |
|---|---|---|
| 80.15 | After a power cut, the nodes with the only copies stopped, and asked to be emptied. | A root whose store was still as the restore left it overwrote the true map with one that had no origin. Two such reports stopped an added node for good. |
| 82.14 | One returning node stopped a restored domain. | A map with more restores behind it counted as the later, on one node's word. The count falls when an older backup is restored. |
| 81.16 | A restored node that started after its seat had moved never rejoined, so a disabling was not passed on. | Its map had no origin, and as many restores as the true one. |

**Fix.**

- A root without a name replaces a map only if their counts of restores *differ*. The map's file now also keeps the name of a restore.
- A founder takes another origin's map if both other founders go by it, or if its root serves and such founders as it has agree. It never does while its own root serves (`Rivals`).
- An added node that differs from two founders takes no part while that lasts. It stops for good only once their root serves, since its number may then be given away.

Recording in each restore the setups that it replaces was the alternative. Only old data knows them, and a restore is most often run without any.

**Found on the way.** `nodes add` just after a restore's first election could stamp a map before the epoch was logged, so that it had no origin for good. A map now changes only once it is named, and one that 0.4.0 stamped so counts as named.

**Tests.** `IdentityTest`, and the tester's scripts in `tests/system`.
`OutlivedRestoreTest` had only by chance kept the root off the founders. Its set-up now leaves them no room, and asserts where the root is.

**What remains.** `Lineages` still compares counts before it erases a root, though only for two siblings that have a leader. A founder whose old disk counts no fewer restores than the domain waits for its operator, while the other two serve.
