# Nodes that outlive a restore

## Problem

A restore takes nodes 0 to 2, the *founders*. In a run on six real nodes the other three were paused meanwhile, so `restore` could not hear them.
Two of them shared a shard. When they woke they elected a leader and answered posts with 201, for as long as they ran, and the restored domain never got those posts.

## Options

| Option | Verdict |
|---|---|
| The restored nodes tell the others | Needed, but it does nothing for one that is cut off. |
| A shard's leader needs a lease from the root's *leader* | A root that waits for an override would stop every shard. And a root that has gone back waits for the shards, which would wait for it. |
| A lease from any founder | A domain whose founders share a zone would not survive that zone. |
| **A lease from two of the root's seats** | Chosen. It needs no leader, and travels in the reports that nodes send anyway. |

The lease lasts 10 s from the asking: a report echoes the receiver's own clock, so answers that waited out a pause are worth nothing. `restore` takes at least that long in a domain that has grown.
A seat counts only if its *store* has the map's origin, since an emptied node takes any map.

A node without the lease drops its logs' messages in both directions. Limiting each shard's status was the alternative, and would have needed new rules for a leader that may not lead. This way it is only cut off, which the log already survives, and pre-votes keep its terms from rising.

## A root on added nodes

Two added nodes that have the root cannot tell a restore from the founders' death, and must go on in the second case. No protocol can do both, so there are three guards.

- `restore` refuses if its old map shows that, until `--others-are-off` is given.
- An added node that starts, or wakes from a pause, waits until a founder answers, or for 3 s.
- One that hears another origin from two founders stops for the rest of its process's life. One founder would not do, since that may be an old disk or a lone restore.

It then dials nobody. Its number will be given to another node, and a second connection under one number closes the first.

## Checks

`OutlivedRestoreTest` has the stories. The random runs restore the founders beside running added nodes.

## What it costs, and what remains

- Once a domain has grown, all of its shards stop 10 s after two of the root's nodes have. Before, typing within the domain went on.
- A node of such a domain reads the clock once for each message of a log.
- Added nodes with the root that stay cut off, against `--others-are-off`, are a second domain.
- [U1](bugs/U1-added-nodes-outlive-a-restore.md) deals with removed founders, a restore with no old data, and suspended machines.
