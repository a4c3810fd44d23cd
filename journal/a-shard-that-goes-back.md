# A shard that goes back

## Problem

An override on old disks takes one log back, and leaves the other shards where they were.

| Who goes back | What would follow |
|---|---|
| A parent, past its split | Two owners sign the same versions. |
| A hosted shard, past what the root has kept of the account feed | A revoked token works there for good. |
| The root, past changes to accounts | Revoked access returns. The root also uses those indexes again, so shards skip its next changes. |
| The root, past a split | A shard that nobody routes to, or two owners. |
| The root, to nothing | It founds a new domain beside its children. |

## The muster

Each shard has a row with the epoch and era in which it last agreed with the others. While its log is in another, it has no `Leader`, so it orders, signs and sends nothing. The log's leader makes the repairs, one entry at a time.
*A leader with its intake closed* was the alternative. It would still have stated standings from old accounts, and fetched invitations for accounts that it was about to date anew.

| Who | Does |
|---|---|
| The root | Hears every shard. Logs the splits that its map lacks, from the nodes' newer map or from the shards' own word. Takes the accounts of the shard with the latest. Names a new *feed*. |
| Any other | Gives up keys that the map gives to another, and splits that one off again if no copy of it answers. Compares every account row with the root's, and then catches up. |

Every question about accounts names its feed, so indexes of two histories never meet. Each leader tells the root what it holds once a second. That is how a shard that ran on learns of a new feed, or that the domain has gone on without it.

The comparison is always whole. Working out when the kept changes suffice needed two more rows and three more cases, to save seconds after a rare event. Only differences are logged, so no account is dated anew.
A revocation that returned is in every shard. So a split domain keeps it through an override that would lose it in an unsplit one.

## Folders that are left behind

A fork does nothing if the child's folder exists. After a restore by 0.3.0, which knows no `shards/`, all three nodes would have taken the old child for the new one, and the parent would have shed the real rows.
So a child's number is above that of every folder that a node reports. A node with such folders also lets no empty root found a domain.

## Checks

The stories in `WentBackTest` caught each of these when it was planted:

- The root keeps its own accounts.
- A parent keeps its keys.
- The comparison dates accounts anew.
- The feed keeps its name.
- The map is not stamped with the new era.
- A child takes the number of a left-behind folder.
- An empty root founds a domain.

The random runs also override split domains, some on two old copies of the root, and `SplitRunTest` does so while nodes come and go.

Seed 87 of the random runs found a fault at once. A root judged whether it was due while its store was still empty, and kept that answer after replaying its log.

**Wrong guess.** Seeds 27 and 29 crashed a leader, and I suspected the muster. They gave two nodes disks from before an *earlier* override, which then began the same era twice.
Nothing in that depends on shards. It takes two bad disks, and was [bug 66.2](bugs/66-very-old-disks.md).

Of 400 later seeds that split, with 957 overrides and 56 restores of several shards, one failed. In seed 1422 an override and a later restore began the same era, and one node then got a disk from between the two. It waited, and `status` asked for it to be emptied. That was bug 66.3. Both are fixed, and the runs draw them again.

## What remains

- A root that goes back waits for every shard, so one that is lost for good then needs a restore.
- If two nodes go back whole, to before a split whose child is only on the lost node, the parent carries on with its older history. The epoch changes, so followers notice, as in an unsplit domain.
- Only the tables that all shards have come back to a root. It works out its links, names and locks from those. SCIM's records and groups, and its doubts about roles, go back with it.
- A left-behind folder idles until its node is replaced.
