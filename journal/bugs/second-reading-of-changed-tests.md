# A second reading of the tests that 0.5.0 changed

A model that had written none of these changes read them, to see that each test is as strict as it was.

## Weaker, and mended

| Check | What was lost | Now |
|---|---|---|
| Seed 41007585 in `RandomRunTest` | It was the test of [57.1](57.1-patience-for-a-signer.md), and passed with that fix taken out. Which change moved it was not traced. | `SignerPatienceTest` fails without the fix. |
| `BlockedInvitationsTest.aRestoreShowsALastOwnerOnlyWhatHeSawBefore` | He now leaves before the restore, so nothing had to be hidden. | `RestoredLastOwnerTest` keeps him in. With all old data lost he is shown it, which is a second form of 106.2 and expected to fail. |
| `Checker.isLeftBehind` | It exempted a shard without asking whether its domain had gone back. | It asks. |
| Planted `stale-open`, `override-hides-restore`, `10-open-skips-its-barrier` and `17-old-copy-erased-early` | The patches no longer applied. | Each applies, and is caught. |

## As strict

| Test | Why |
|---|---|
| `MovingTest` | It still fails if a seating does not travel alone. Neither its old form nor its new one notices the loss of `RootSeating.mayHearOldHolder`. |
| `LittleMemoryTest` | The same limit refuses fewer characters, now that each is a run. |
| `WentBackTest` | Without its spares the story loses the record as before, and asserts the same. |
| `HeldRowsTest` | It only places two new tables. |
| `ScimTest` | Sign-ons may now create accounts. The older ones that must succeed carry no address, so they cannot. |
| `OpenFaultsTest` | The three stories that moved also end rightly in their old forms. |
| `OperationsTest` | It waits out one message before its story, and `TroubleTest` shows that this message ends. |
| `IdentityTest`, `SecondRestoreTest` | The counts are exact. The second also checks the setup that serves. |
| `MentionsTest`, `mentions.test.ts` | They follow 92.5. Typing inside a mention has its own test. |
| `OtherFormatsTest` | It still compares whole texts. `NothingDroppedTest` has relative links. |
| `RandomRun`, `Disks`, `Nemesis`, `Upgrades` | They draw more kinds of run, and the operator helps less. A fifth of the seeds have production's log sizes in place of small ones, and formats 3 and 4 share the upgrades. |
| The others that changed after d49d224a | They gained cases or assertions, lost a mark of expected failure, or followed a signature. |

## Known issues that had no test

Each was seen to fail at its last assertion, and to pass without its trigger.

| Issue | Test |
|---|---|
| [Two old roots and an emptied former seat](seed-10111854-a-removed-node-votes.md) | `UnnoticedRollbackTest.alsoIfThatHasHeardFromNobody` |
| [A rollback of only some shards](U7-follower-that-was-away-missed-a-rollback.md) | `UnnoticedRollbackTest.alsoIfAnotherShardChangedLast` |
| [An override that 0.3.0 began](69.6-return-just-before-an-override.md) | `OperatorSlipTest.soDoesOneWhoseOverrideAnEarlierReleaseBegan`, which takes the era's name off a disk |
| [An old map under a fast clock](69.3-fast-clock-of-a-forgotten-override.md) | `WentBackTest.notEvenAtANodeWhoseRootDoesNotServe` |
