# Groups as participants

## Problem

A conversation had to list each reader, up to 50,000. Every arrival and departure was a signed version at every member, each snapshot had the whole list, and nobody could join by themselves.
A person who left a team kept its conversations until an editor removed them from each.

## How a member's delta shows its right

The first design gave each delta a field `via`, naming a group.

| Option | Verdict |
|---|---|
| `via` in the delta | A server cannot add it, since a writer's deltas are chained by their bytes. So both clients, packs and the checker would change, each keystroke would grow, and an HTTP repeat would have one more form to be recognised in. It buys no trust: a domain that lies can name any of its groups. |
| Nothing: an unlisted author has the highest role of their domain's groups, and their own server holds them to their true one | Worked out, and dropped. Someone who is removed while their edit is held would have it accepted for a group that they are not in. A gateway's shortcut to the leader passes no document, so it would have needed the check too. |
| **That rule for followers, and the true groups beside the delta for the host** | Chosen. The author's domain names its directory's groups in the submission, and the host logs them with the order. The one check of roles stays in `Draft`. What the host allows is within what followers allow, since a higher role forbids nothing. |

`_all` and `_open` need no naming. The groups are read when a delta is sent, so a leaver's held edit is refused, unless it was on its way already. The design had wanted it to go.
The first test of that failed for this reason: the link repeated a packet from before the person had left.

## How a shard knows the members

Only the root shard has the directory. But every shard already had the last write to each of its rows, as *spares*, against a root that goes back, and a change to a group already waited for every shard.
So membership needed no table and no message. A deleted member's spare stays, which tells a leaver from a stranger: a leaver's client must still be told which of its deltas were saved.
The price is that a leaver counts as "once invited" also where the group was added after they left. They are told `not_found` all the same, but perhaps sooner or later than a stranger.

A restore brings back leavers, and nothing says when a directory has finished sending them again. So a published group carries the epoch of its publication, and the operator says when.

## What is kept for whom

| Subject | Choice |
|---|---|
| The inbox | A group is one of a copy's local participants, so it has one row and one term in the index. A listing asks for the account's terms and its groups'. A shard in which no group takes part asks as before. |
| Joining | Two rows, by account and by conversation. Listing oneself would have added to the history. Filtering all open conversations would have cost each page as much as the organisation has. |
| News | Once a second, a changed conversation's group is walked in steps: the directory's members, the joiners, or for `_all` those who watch. |
| Bans | `!ban.ADDRESS`, and not a hash, so that an owner can see and lift them. A ban ends its segment, so that the banned person's stream can end there. |
| Who may add a group | Judged by its own domain as it applies the invitation, and stored. A partner's host cannot refuse for it, so the group is then stated `unknown`. |
| A client's role | The client works it out from the document and `Status.groups`. A role sent by the server would have raced with the updates that change it. |

## Traps that were closed

- Someone who was never listed has no start in a hidden history, which read as "from the beginning".
- A resuming client is sent history up to its removal. A leaver has none, so the change of members closes it.
- A restored host repeats lost removals in the name of a local editor, which could have been a group. So could an heir.
- A successor may fetch its origin's files if its author left only later. No history shows when a member left, so a former member may not.
- An account that is listed but barred gets nothing by its groups, or it would write with a role that was meant for someone else.

## A second reading

Most of what it found had one cause: code that keeps a removal safe looked for `RemoveParticipant`, and a ban is an attribute. `Controls.changesAccess` now names both. Rule level 2 did not change.

| Found | Now |
|---|---|
| An owner's post overtook their held ban, by 60 versions in the test. | A ban has its place in `Lines`. |
| The web client gathered later typing into a ban's delta, which the banned person is sent. | The delta ends there. |
| A successor admitted someone whose ban was still held, as it is whenever the host is gone. | Such bans go into the write that adds the groups, which may differ between tries. |
| A restore over old data repeated removals, but not bans. A conversation of `_all` alone has no other domain to get one from. | A ban's key counts as a reader whom it removes, so the search and its doubts needed no new rows. |
| A reader who took over could add any of the host's groups in the same delta. | The inviters are checked. |
| A token that an account had made itself could add `_all` without limit, as a colleague. | A group always counts. |
| Discovery listed a member's conversations, and exported only those in which they had written. A partner's address matched its namesake's groups. | Both go by the person's own groups. |
| Someone put into a withdrawn group was told the ids of its conversations. | Only a change of membership is announced. |
| A restore lost a membership, and the member's saved edit was then refused as a stranger's. The simulation found this. | It is answered from the document, as for a lost account. |

**Any account may still add its own domain's `_all`,** as the design has it. That shows nothing which the account could not give away by name, so the risk is noise: 20 conversations a day in every inbox, each with an owner's @everyone.
A block hides them all, and one command narrows the inviters. With nobody allowed at first, a small organisation could not use groups without its operator.

Left as they are:

- A member can learn the ids of conversations that the group has left, since a page that was away must be told to drop those.
- A group that its domain has not let in still counts at the host. So someone there who once took part can write in its role, which the conversation had offered, but cannot read.
- An edit that is on its way as its author is moved from the list into a directory's group can be refused. Its text is kept.

## The simulation

A quarter of the seeds have groups, bans and locks, and directories that repeat each change until it is confirmed. The checker's difficulty is that no history says who is in a group.
So it notes every head at the moment that a leaving is confirmed, and the leaver may get nothing later. While a change is unconfirmed, or a group suspended, either answer is right.

Of 300 such seeds, six failed. Four were the checker's own, about bases in erased history. One was its not knowing that a restored domain tells a lost member `DIVERGED`. The sixth, 560728, is the last row above.
Only twelve ran after that fix, and passed. No bug was planted to see what the new checks catch.

## The independent checker

It now knows whom groups and bans admit, and reads a directory's changes from the recording. It would have crashed on any recording with a raise, since it took every server's delta for a standing.
It passes a real recording of the load tool with `_all`. Bans and leavers are tested only on made-up events.

[A recorder for them](../benchmarks/variants/README.md#unfinished) has had no whole run. In the first its clients declared no level, and were all closed. The second got few answers on an overloaded machine, and was cut off; its directory then repeats for ever.

## A crowd of 100,000

`scenarios/limits/groups-100k.json` with `--focus 0 --read-copies 0.02 --seed 5601`, against the same file without `through_groups`. One run of each, side by side on seven cores apiece of a shared machine, with the code of f3f11f08 but for others' last changes.
The host has about 16,400 of the accounts. 2,000 have the conversation open, and twelve type 1,527 keystrokes in 25 s.

| | 100,000, through groups | Only those who open it, listed |
|---|---|---|
| The host's CPU for a keystroke | 15.0 ms | 14.9 ms |
| Bytes over the relay | 33.2 MB | 33.2 MB |
| `delivered`, p50 and p99 | 82, 123 ms | 81, 121 ms |
| `saved` | 85, 123 ms | 84, 123 ms |
| 1,000 more open it at once: `open` | 656, 973 ms | 546, 642 ms |
| `delivered` meanwhile | 95, 585 ms | 90, 350 ms |

Every promise held in both. The arrivals were slower through groups. One run cannot say why, and part of the rig lagged in both. A snapshot with groups lists all 500 participants, where the other may leave its list out.

The run records neither the snapshot's size nor anyone joining a group. A snapshot has one entry for each group and none for a member: with 2,000 members of six domains and 2,000 letters it had 2,255 bytes. `GroupsTest` requires that joining and leaving add no version.
These clients watch no inbox, so the cost of news to 100,000 open pages is not measured.

## Not built

**Links and reactions.** They are not in rule level 2.
