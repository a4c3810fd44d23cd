# 80.1, 80.13 and 82.15: What a restore left behind was taken for the domain's

**Found by** the two core testers, and by seeds 10100991, 10112755 and 31007071.

**How it showed.** A restore by 0.3.0, or one old disk after another, left a forgotten shard's folder on all three nodes. It elected a leader, gateways used it, and it answered `Saved` or `REMOVED`.
Where it could not run, a split took its number, or an override waited for it for ever. A map that was left behind kept a restored node from opening its root.

**Cause.** A folder counted because it was there, and a shard was mustered by its own rows.

**Fix.**

| Rule | Where |
|---|---|
| A copy serves only while its node's map has the shard, and is of its setup. Otherwise it may elect and claim, which a root that went back needs. | `Muster` |
| In a domain that has not grown, other shards' logs are deaf until the node has read its root, and the map agrees with that. A grown one has its lease. | `Fence` |
| Every folder is read at the start, even one that gets no seat. So it is reported, and its number is not used again. A root waits for it only if it could adopt it. | `Posts`, `RollCall` |
| One of another setup than a serving root's is moved to `left-behind`. | `Posts` |
| A founder's root that has no seat is read too, and its map replaces one of another origin. | `Posts`, `OwnMap` |

A drain no longer waits for a folder that the map lacks.

**Options that lost.** Opening no folder until the root is proven would keep `proceed-without` from reaching the shards. Setting aside a folder of the *same* setup, by its feed, could take a child that was just forked on a node whose map lags. So those idle, and never serve.
`Kinship` stays: it also counts other nodes' claims, which a local read does not give.

**Tests.** `IdentityTest`, whose stories fail on 7a44f7d6, and the testers' scripts in `tests/system`. The story of the split first passed there, because the root had moved off one of the two nodes with the folder.
The three seeds were replayed on 7a44f7d6. That they have this cause rests on the testers' traces.

**What remains.** A root that 0.3.0 restored and never flushed has no name yet. If the map that was left behind counts as many restores, the node keeps that map until the root's log is applied, which never happens if that map gives it no seat. That was not reproduced.
