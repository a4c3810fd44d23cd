# System tests, and the upgrade test

## Problem

Testers had left 204 scripts in `finds/`, with four harnesses among them. Nothing ran them: CI only linted the folder, and those with an earlier release needed one built beforehand.
A rolling upgrade also had no test, and only the real 0.3.0 can show that it reads what 0.4.0 writes. The simulation has one release's code.

## Which cases stay

| Option | Verdict |
|---|---|
| Keep all | A case takes 15 to 120 s and up to nine JVMs, so all would take hours on four cores, mostly to repeat what CI knows. |
| Delete each whose bug note names a test | Too many. A named test often sees one class (`RoleSearchTest`), or a neighbouring story: the test named for 31.3 changes no role. |
| Delete each whose story a test in CI tells with the real logic | Chosen. We compared each script's story with that test, by its body where its name left doubt. We did not undo each fix to see the test fail. |

117 went, and `git show 7bc1dc8d:finds/README.md` lists them. What stays needs earlier releases, wrong clocks, failing disks, thin links, a race between processes or Firefox, or has only a unit test.
Ten were ported to the one Python harness, and their peers now have one node where only the other domain matters.

A table of cases would be a file that every fix edits. So the runner finds the scripts, and each says in its first comment whether CI runs it.
Earlier releases are built from the repository's history, in about a minute each. Archives of them would add hundreds of megabytes to it.

## The upgrade test

`rolling_upgrade.py` takes a domain through 14 steps beside a 0.3.0 peer and relay, and the independent checker reads the record.

**Churn cannot time an upgrade.** Its writers leave for up to 4 s with deltas unanswered, so the checker saw waits of 3 to 5 s in most steps.
Typists that stay, and reconnect at once, give the servers' share. They have a process and a record of their own.

| Step | Typists alone, s | With churn and a second test on the same four cores, s |
|---|---|---|
| A follower is upgraded | 0.09 | 0.76 |
| It is rebuilt from 0.3.0 siblings | 0.04 | 1.03 |
| The other follower is upgraded | 0.03 | 0.93 |
| The 0.3.0 leader restarts | 0.10 | 0.63 |
| It is rebuilt from 0.4.0 siblings | 0.02 | 0.66 |
| The last node is upgraded | 0.03 | 0.47 |
| A follower goes back | 0.03 | 0.23 |
| The other is killed, and goes back | 0.05 | 0.38 |
| The 0.4.0 leader goes back | 0.06 | 0.53 |
| Each is upgraded again | 0.10 | 0.51 |
| The upgrade is finished | 0.02 | 0.27 |
| A node tries to go back | 0.03 | 0.74 |

Each is the longest wait from a delta's sending to a client of the other domain, in one run, on loopback. Eight typists send about 75 keys a second, which is less than the everyday load.
In the second column the cores were full, and the longest wait before the first step was 2.4 s. So CI requires every promise, and no time.

Restores have a case of their own, since the checker takes an account or a token that a restore loses for a broken promise.

## What trying to break it found

- A domain that first starts with nodes of both releases takes the new format if a new node leads, and the old node stops.
- After an upgrade is finished, 0.3.0 restores an older backup but cannot read the data that it sets aside. Later changes of passwords, and disablings, are then undone.
- 0.3.0 never served on a finished domain, with the disk of a kill, an earlier one or an empty one, and the node had every post once it was upgraded again.

**Wrong guesses.** One case first required held posts to be saved in the order of their holding. The HTTP API says that they may not be.
And the forked recorders inherited the harness's handler of SIGTERM, so a failed story hung instead of ending. The harness now kills them.

**A broken promise that was probably the test's.** In one run on full cores, tokens of one account that should have ended were still welcomed. The record was deleted with the case's folder, so failed cases now keep theirs.
Churn's `two_changes` gave one password in two calls at once, one of them with `keep_tokens=1`. If that one ends before the other begins, the other changes nothing and rightly ends no token. 0.3.0 does the same when the calls come in that order.
The two now give different passwords, so the tokens must end in either order. We could not show that this was the account's way of ending.

## An unsteady set-up

`restart_beside_an_absent_node` wrote 30 MB, emptied a node, and once waited in vain for its rebuild. The writes had taken 8 s, and the store lags by up to 10 s, so no log had been cut. The empty node simply caught up from the log, as it should.
The case now waits until both other logs are cut. What it then requires is unchanged.

## Earlier releases' data and programs, and full disks

| Case | What it showed |
|---|---|
| `data_of_the_first_release`, `…second…`, `…third…` | About 700 versions that the real release stored read the same on every node after the upgrade, packing and a split, and again from its backup. Its exports, and those made afterwards, verify. |
| `programs_of_the_last_release` | Its two scripts and both client packages work before, across and after a split, and through an added node. |
| `override_before_going_back` | Either release runs on after the other's `proceed-without`, and the excused node returns. |

A further script filled one disk or all during an upload, a split, packing, a move and a drain. In two runs no node ended, and all served again once there was room. In the second, the drain finished too.
But it never reached its last comparison of every post and file, and its timing of the faults is unsteady, so it is not among the cases. [A later one](tests-that-were-changed.md#full-disks) is.

None found a bug in the servers. Following the upgrade by hand, from the two archives, found two gaps in its steps: they kept the old systemd unit, and did not say that 0.3.0 refuses a file with a new setting.

**Wrong guesses.** Four failures looked like losses or hangs, and were the cases' own. A search on a busy node ends its page early. A recovering domain answers a removed reader with 503, and not 404.
A drained node is never ready again. And a node packs nothing while anyone types on a busy machine.

**Earlier testers' scripts that can no longer be set up.** Three changes of 0.4.0 took away the state that they begin from.

| Change | Bugs | What tells the story now |
|---|---|---|
| A node whose process restarts does not wait for both siblings. | 1.12, 3.6 | `stream_resumes_after_an_override`, which also requires that the voucher lets nobody serve, and `unused_override_stops_intact_nodes` |
| `lattice up` has two relays. | 3.2 | `leader_loses_the_only_relay` |
| Invitations to strangers are limited. | 3.4, 5.3, 5.6, 5.12 | The tests that their notes name. With exempt accounts, the scripts of 5.3 and 5.6 were right. |

**A whole run needs about a core for each case at once.** A node's start costs about 10 s of processor time. With seven cases on four cores, some could not start their nodes in time,
and `pages_of_changes_exhaust_the_heap` missed its 12 s for an answer. With a core or two to itself, it was right in 18 s.

## A run on the fixes for 0.5.0

The testers' scripts of 80 to 83 ran on one build, on a busy machine. So did those of 3.4, 4.8, 5.3, 5.6 and 5.12. Some needed `lattice found` added, as did two of the project's cases.

| What failed | Cause |
|---|---|
| 82.11, twice | Its first fix was not enough: a node's heap still filled, once with no client. |
| 82.16, once | Starved nodes called themselves slow, and handed over. A second run was right. |
| The three `data_of_…` cases found little packed. | Probably their own polling, ten times a second, kept the nodes busy. Nodes that were left alone packed within a minute. They now ask every 15 s. |
| `slow_clock_at_a_shard…` passed without its fix. | The leaders had changed. It now requires that they stay. |

Five earlier scripts still cannot be set up. Those of 1.12, 3.2 and 3.6 have [the cases above](#earlier-releases-data-and-programs-and-full-disks), and 4.4's has `kept_message_is_edited_wrongly_after_a_refusal`.
