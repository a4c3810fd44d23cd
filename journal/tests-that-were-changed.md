# Tests that were changed after they failed

A model that had written none of these changes read each, and asked whether the test still catches what it did.

## Before 0.4.0

| Change | Verdict | Now |
|---|---|---|
| `EarlyPacketsTest` allowed a p99 of 95 ms. | Looser | 90 again. It is 81. |
| Shared helpers repeat a call that gets 503. | Looser: a needless election or outage passed. | `outage_without_a_fault.py` makes each call once, and requires that the leader stays. It was right. The runner prints every repeat, and a split that may have begun is not repeated. Java's helpers still repeat "not serving", since CI's machine is busy. |
| `OperationsTest` waits while a node is called slow. | Looser, but a busy machine does make nodes slow. | The wait stays. The same new case requires a clean `status` with no wait. Two of its tests also failed by the slow save of an earlier test's outage, and now begin once that is forgotten. |
| `LostAccountsTest` backs up only a domain that has begun. | It hid nothing that we could show. | `restore_of_an_old_backup_admits_a_later_account.py` plays 45.2 with a backup of 0.3.0, and was right. A restore by 0.3.0 itself has no such guard until `finish-upgrade`. |
| The checker's `true_leap` was thought too strict. | The checker was right. | [96.1](bugs/96.1-a-leap-came-late.md) |

## Since 0.4.0

| Test | Verdict | Now |
|---|---|---|
| `FilesTest` | Looser: nothing required that the asking ends, or that a denial had come. | A domain that has left sends only heartbeats, a search rests ever longer, and an invitation comes both early and late. The first two fail if every file is worth asking for. |
| `CommonsTest` | It had lost that a pool gives room back to other shards. That pools can hold more together is the stated cost of 82.17. | That test is back. |
| `RemotePassageTest` | Stricter: it also requires that the news did not come early. The old story now ends in a closed connection, which has its own test. | |
| `mentions.test.ts` | As strict, for two changed rules. Typing inside a mention ends it. And a cut that is saved before its paste ends the unread mark, which 0.4.0 kept. | |
| The simulation's `Checker` | As strict. Listening first only adds versions. It passes over a left-behind shard, but a client that is shown such a version still fails the run. | |
| `history_that_the_third_release_cut.py` | Stricter, since it was expected to fail. | A restore that spoils the history is wrong, and no longer a failed set-up. |
| `CrowdedSearchTest` | As strict. It fails if a search does not give way, or if searches neither wait in line nor have their own turns. Taking away only the turns passes, as on 0.4.0. | |
| The churn's endings | Looser: each of the six ways was drawn a quarter less often. | The three series draw from those six again, and a fourth from the two new ways. |
| `FakeProvider` | Looser: no provider lacked user info. | `SignOnTest.aProviderNeedHaveNoUserInfo` |
| `OutlivedRestoreTest` | Looser: its first nodes had no room for the rest of each story. | They get it back after the backup. |
| `SearchIndexTest` | As strict: it keeps the exact count, and searches after both restarts. | |
| `OperatorSlipTest` | As strict, for the new rule of 66.5. It also requires that the whole log is kept. | |

## Since 0.5.0

These were judged from their diffs.

| Test | Verdict |
|---|---|
| `GatherLevelTest` | Written anew for [the new rule](gathering-in-proportion.md). It still requires that a stall asks for nothing, and that a lasting queue reaches the limit. A new leader's backlog has no case, since it has no rule. |
| `FullLinkTest`, `SplitBundlesTest`, `HostedFailoverTest` | Stricter: a mean beside the worst, an exact count, and a later shard with a bound on the save. |
| `LiveWindowTest` | As strict, for a window that stays open until the turn ends. |
| Nine system cases with 0.3.0 or 0.4.0 beside this release | Deleted with [that mixture](active-format.md). 41 of the cases with a release before 0.5.0 then ran, and ended as they should. Seven of the nine hold for this upgrade too, and are back. All were right, also the two that were known issues. |
| `FullLinkTest` at 4 Mbit/s | It had been loosened to 1,500 ms. It is 700 again, beside the mean. The worst look was 404. |
| `HeapPagesTest` | As strict in effect: it rounds to a piece, and the code works in whole pieces. Why Linux counts 1 MiB short is unknown. |
| `RejoiningCrowdTest` | As strict: it still waits for every client. |
| `ErasureRunTest` | It had taken any content at all for a held copy. That is now exact, unless a restore can have lost some. It is looser in two ways: it ends a scrub's rest after 230 s, and excuses the known issue of an override on an old root. |
| The tests of one-time repairs, and `SmallHeapsTest` | Narrower: today's code makes their old data, and format 4 is gone. The repairs' results are checked as before. `FindingPeopleTest` allows 10 s for 5, with a restart in them. |
| `read-marks.test.ts` | Stricter: it still needs two retries, and now a call that is accepted. |
| `SlownessTest` | Looser, for [a new rule](several-robbed-nodes.md): full nodes may be moved far more often, and nothing bounds swamped ones. |
| The simulation's checker | Looser in [three races](promises-of-0.6.0.md#seeds) in which the server is right. |
| The simulation's upgrades | Narrower: they begin at format 5, and no longer at 3 or 4. |
| `erasure.test.ts` | Looser. The author's editor keeps its empty row, as after any deletion, and the test now passes over empty rows on both screens. It no longer requires that the next typing is a message of its own. |

## Full disks

`disks_fill_during_an_operators_work.py` fills one disk or three at a chosen write of an upload, a split, a move and a drain. No process ended.
All three remaining nodes then had exactly the 372 posts and two files that were saved, also after a kill. It fills no disk during packing.
