# Checking less: once for a domain, or tags for authors

## The problem

Signature checks were put at a quarter of a federation's CPU. A trial that skipped nearly all of them had saved 20%, but it skipped heads too, and those must be checked before anything is shown.
We wanted to know what tags gain beyond the best that signatures can do. **Nothing here has shipped.**

## The trial

`benchmarks/variants/check-less.patch` applies to db6969d5, and needs a build without the linter. It gives five equal domains of one run a variant each. It skips checks, and must not ship.

    lattice bench scenarios/own/average-domain.json --focus 0,1,2,3,4 \
        --node-jvm='-Dtrial.node={name}' --node-jvm=-Dtrial.turn=0

Turns 0, 2 and 4 moved the variants among the domains. A keystroke is twelve versions. The machine was busy, so the counts are firmer than the CPU, and the latencies say nothing.

| Variant | Checks a keystroke | Of them at the leader | CPU, ms | The leader's loop |
|---|---|---|---|---|
| As shipped | 8.0, 8.9, 9.0 | 1.7 | 3.59, 3.80, 3.62 | 32-42% |
| The same again (see below) | 8.4, 7.9, 9.0 | 1.7 | 3.61, 3.50, 3.64 | 32-41% |
| The leader checks all that is watched | 7.8, 7.3, 7.4 | 6.4 | 3.59, 3.38, 3.33 | 41-56% |
| The same again | 7.8, 7.5, 7.7 | 6.5 | 3.51, 3.41, 3.39 | 42-56% |
| That, and tags | 5.6, 5.4, 5.5 | 3.9 | 3.34, 3.35, 3.41 | 36-48% |

- **One switch did nothing.** In the second, fourth and fifth rows only the leader was to check a joined block, where `Histories.mayJoin` does so on all three nodes. The counts did not move, and we first blamed the index.
  But the patch marks a leader in a static field, and by the code every node sets that in its start-up drill. So those rows repeat the ones above, and show the noise. The leader's column is the most that the switch could leave: 1.1 checks fewer, or 1.6 with tags. The index may take some of that back.
- **Checking watched history at the leader** saves 1.0 check and about 5%, but moves nearly five more onto the one loop that everything passes. A node with spare cores does this already, off its loop. On one core we did not take it.
- **Tags** save 2.1 checks more. That should be 5% of the CPU; 2% showed. The trial leaves out making and carrying them.

In `hot.json --focus 3,4,5 --phases 1 --max-seconds 15` a follower's leader has readers, and already checks for all. One run at each rate, for that leader alone:

| Rate | Checks a second: signatures; tags | Its loop |
|---|---|---|
| 1 | 1,931; 1,122 | 35%; 28% |
| 4, where the load tool lagged and typists gathered | 3,440; 722 | 67%; 41% |

With tags each sibling made as many checks as the leader, for the reason above, where it made none before. So tags need the leader's logged verdict, and a crowded conversation is where they pay.

## The best that signatures can do

| Step | Checks left (estimated) | Needs |
|---|---|---|
| As shipped | 8.5 | |
| The leader checks what two or more nodes have open | 7.5, and only one more at the leader | `Leadership` to pass on which node watches. No format. |
| The leader checks a block once, and logs how far. Joining and the index go by that. | 6.4 | A command and a field of the row, in format 6 |
| Tags as well | About 4 | All that follows |

Batch verification and tables for each key would halve a check, but no library of ours has either. RSA checks in a third of the time, and signs 35 times slower (from memory, not timed).

## The design of tags

Nobody has reviewed this. It must not ship before someone who did not write it has.

| Part | Rule |
|---|---|
| The key | HKDF-SHA-256 of the X25519 secret of the two domains' sealing keys. The info is `lattice tag 1 AUTHOR AUTHOR_ID READER READER_ID`, so it differs from a frame's key, and in each direction. The author's id is that of the delta's proof. |
| The tag | The first 16 bytes of HMAC-SHA-256 of the delta's leaf, which names the conversation. Through `previous` it covers the writer's earlier deltas, as a signature does. |
| For whom | The host tells the author's domain the signer info of up to 32 members that watch. That needs no trust: a false key only yields a tag that nobody can use. |
| The host | Checks each submission's signature, as now. It keeps tags in memory only, and gives each member its own, beside the segment. |
| The follower's leader | Judges the proof's key as now. If the tag holds under that key, and under a key of its own that is valid and unrevoked, it logs that the authors are tagged. A missing or bad tag falls back on the signature, and blames nobody. |
| The node that shows it | Checks the head, the chains and the rebase, as now. So a fork still leaves evidence. |
| Within a flush | The leader checks the block's last signatures, and logs that. Nodes join blocks only up to there. Exports and loans check first. |
| If one then fails | The conversation stops, and keeps what was shown, as after a cut. |

An honest host's history verifies offline as before, since the same signatures are sent and stored. Three things get weaker, and `docs/trust.md` would have to say so:

1. A host can put a false proof beside a true delta and its tag. The follower has then shown an edit that it cannot prove to others.
2. An author's domain and the host can do so together, and the author can later deny the edit.
3. A host that has stolen a follower's key can show that follower edits in anyone's name, for up to a flush. They cannot be taken back.

## What we would do

The two steps for signatures first: they take nearly half of the gain, and weaken nothing. Then tags only for conversations with many writing domains, if `hot.json` at four times its rate still misses.
