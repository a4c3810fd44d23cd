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

## Not built

- **Links and reactions.** They are not in rule level 2.
- `lattice simulate` makes no groups, since its checker knows access only from the history. `RandomGroupsTest` changes groups, members, bans and roles at random, with splits and lost nodes, against a plain model. It has no restores and no lossy relay.
- The load tool has no groups, so a crowd of 100,000 and a member's keystroke have not been measured. [A patch](../benchmarks/variants/README.md#unfinished) compiles, and has never been run.
- The independent checker replays histories with groups and bans. Its checks of who was shown what know only listed people.
- A ban that only a restored host had is lost, and no doubt is listed.
