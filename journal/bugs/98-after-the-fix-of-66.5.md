# 98.1 to 98.4: What the fix of 66.5 left or caused

**Found by** the core tester, who was asked to break [that fix](66.5-one-old-disk-waited-for-the-operator.md).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 98.1 | A founder with its folder from before the first restore still erased it. | The others had a later era, so there was no conflict, and an ordinary rebuild followed. | Any copy of another origin that gives way is set aside. |
| 98.2 | An added node that was listed again erased its old root. | Only a seat's log judged the root. A guest wrote over it, and a spare one was erased. | A root without a seat idles once its node takes a map of another origin, and is set aside when that map's root serves. |
| 98.3 | A pause made such a node stop for good. | It read its own URL from its last report, which had expired. | It goes by its configuration. |
| 98.4 | A disk that filled meanwhile left the node down. | `log` was moved, and no new one could be made. | The new one is made first. |

**Tests.** `IdentityTest` for the first two, which failed before, and the tester's four scripts in `tests/system`.

**98.2 took two tries.** Its first mark was in memory, so a node that restarted between taking the map and setting its root aside still erased it. So did one whose move failed.
Each start now reads the store of a root without a seat before anything may erase it. One that cannot be read, or names no setup, is kept if it has a log.
`IdentityTest.soIsOneWhoseNodeRestartsAsItHearsOfTheRestore` failed before.

That shifted `MovingTest.whatTheRootCommitsBesideItsSeatingSurvivesItsLeadersDisk`, which aimed its cut 1 ms after a commit, and now missed the vacancy. It cuts at the commit itself.
