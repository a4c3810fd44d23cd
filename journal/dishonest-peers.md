# Dishonest peers

## The problem

A follower stores history before it checks it, and all three nodes apply the same log. So one bad
packet could be shown to a user, or stop a whole domain for good. We read every path from a packet to
the log, then wrote a scripted domain that holds real keys and says whatever a test tells it to.

## What the tests found

All eleven kinds of forged entry were already kept from readers. The faults were around them.

| Fault | Cause | Change |
|---|---|---|
| A damaged copy needed an operator | The next good update contradicted our unchecked copy, which counted as a fork | Our own side is checked first. A fork takes two valid signatures. |
| An exception on every node of a recovering host | "We signed it, so it replays" is false once a key is stolen | The segment is a misfit, and changes nothing. |
| A withheld key stalled a conversation in silence | The wait for signer info had no end | It is reported after 15 s. |
| A 3 MB refusal was accepted | Its reason had no limit, and is copied for each refused delta | 4 KiB. |
| A domain kept a link to itself | The relay can reflect its hello | Frames in our own name are ignored. |

Found by reading, and tested only after the change:

- Compared heads under an unknown key were ignored, so a key for each follower would hide a fork.
- Queues count compressed bytes, and a 2 MiB segment could be a few hundred bytes on the wire.
- Proofs did not count towards a block's size. Padded ones, joined, would make a stored block that no
  node can read back.
- One domain could take all the room for waiting deltas or segments, and its writers queued as equals
  with everyone else's.
- One delta inviting 5,000 made-up domains opened 5,000 links that probe for ever.
- A client that reopened a document and read nothing was sent snapshots without limit.

## Fuzzing

Random bytes end at the seal or the first signature, so the fuzzer changes one field of a valid
message, at any depth, and signs the result. Leaders restart meanwhile, and on even seeds the domain is
restored from a backup. 125 seeds of 1,500 steps found no exception after the changes above. To see
whether that means anything, we removed four checks, one at a time:

| Check removed | Caught by, of 6 seeds |
|---|---|
| A delta's base is not in the future | 6 |
| A pull names a valid conversation | 5 |
| A compared head's version is positive | 1 |
| An opened version is not negative | 1 |

So the two seeds that always run are a smoke test. After a change to the protocol, run many:
`-Dtest=FuzzTest -Dfuzz.seeds=100`.

## Choices

**Expansion is limited in the format, to 32 times.** The alternative was to count inflated bytes in
each queue and log round, which every future queue would have to remember. The encoder sends the rare
run that compresses better as it is. Typing does not come near the limit.

**Rations, not a time budget.** Dropping a peer's packets once it has used half the thread would cover
every costly request at once. We did not build it: an honest backfill can use that much, a starved
machine inflates the measurement, and the simulation has no processor time with which to test it.
Instead, each request that is rare between honest domains draws on one allowance for its link. The
price is that a member can still slow a node with valid, costly work.

**Held deltas are put back at a cut.** The outbox is cleared on unchecked history, so a block that
failed later took held edits with it: five scripted stories each lost some. We weighed three cures.

| Cure | Why or why not |
|---|---|
| Check a segment in full before logging it, if it answers the outbox | That is every keystroke's answer. The leader would load the document and verify signatures that the writer's node checks anyway. |
| Keep answered deltas until some node has checked them | That is logged only when a conversation closes, so nearly every keystroke would become a stored row. |
| Take the deltas back out of the history that is cut | Chosen. It costs one 16-byte row for each writer when a conversation is flushed. |

The first form of the third idea was unsafe: a bad block can hold forgeries in our users' names, and we
would have signed them. Hence the row, which is the link of the writer's last real delta. Only what
chains back from it returns. None of the three was timed.

**The audit is the follower's code.** `lattice verify` calls the same signature, key and replay checks,
so the two cannot drift apart. It is therefore no independent check of them.

## Wrong guesses

- We expected protobuf's `parseDelimitedFrom` to refuse a short page. Cutting a file at every byte
  showed that it accepts one cut between two fields. The audit reads the length itself.
- We expected every flipped bit of an export to fail. A few change nothing, and the test now requires
  failure or the same history.
- We blamed a lost frame for a fork that went unreported. The test had sent the second history while
  the first still waited for a key, so the follower only ever held one.
