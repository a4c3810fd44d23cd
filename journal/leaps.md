# Bringing a long-absent client to the head

## The problem

In the peer comparison a client returns 40,000 versions behind with 2,000 offline edits. Lattice
converged in 891 ms and Hocuspocus in 416; the link alone takes 120. The node read and decoded 40,000
entries, and the client parsed and applied as many changes. Yjs sends one merged state.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Make each change cheaper | Still grows with the absence, and 400,000 behind is a target too. |
| Compose the missed entries | Must read them all first, which is the server's share of the cost. |
| Derive ordinary operations from the stamps | Formats, roles and removals have no stamps. The saved document would need a record of each. |
| A snapshot, with the client rebasing its unsaved edits | It has nothing to rebase against, and cursors and undo would lose their items. |
| **The content, and which items are new** | |

The stamps say exactly which items a writer at some version has not seen. With those inserted, the
client's saved items match the content's one for one, so it finds deletes and formats by comparing.
The server keeps nothing new, and the content is the one that it caches for snapshots.

The price is the whole content on the wire, and no word of who typed what. So a client must ask, and the
server leaps only past 256 versions, and only when the changes would be larger.

`ConvergenceTest` has its writers leap at random, with unsaved and half-saved edits, and compares them
with pairwise transformation. Six sessions in the vectors hold the TypeScript client to the same.

## What was left was cold code

The first run converged in 413 ms. We had expected the leap to be the whole answer. Timestamps along
the path, on a crowded machine, showed steps that run once and so run in the interpreter:

| Step | Before | Change | After |
|---|---|---|---|
| The client seals 2,000 edits | 83 ms | Each is encoded as it is typed | 14 ms |
| Each node rebases them | 55-170 ms | [Counts are remembered for each leaf](stamped-index.md) | 43-58 ms |
| Followers started only when the leader had finished | 68 ms | The commit leaves before it is applied | not timed alone |

[The entry on 0.1.0](first-release-on-one-machine.md#beside-other-systems) has the result.
