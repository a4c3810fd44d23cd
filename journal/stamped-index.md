# Rebasing with a stamped index

Times are thread CPU time from `DocumentBenchmark` ([docs/documents.md](../docs/documents.md) has the
command) on a shared AMD EPYC machine. Other work moved the same code's figures by up to 2×, so only
larger differences mean much.

## The problem

A server that returns after hours sends deltas 40,000 versions behind. Pairwise transformation pays
for every pair of edits, on the one thread that also serves live editors.

| Edits in one delta, 40,000 behind (three runs) | `Transform`, rebase alone | `Conversation.order`, everything |
|---|---|---|
| 1 | 15-22 ms | 0.14-0.16 ms |
| 100 | 96-157 ms | 0.63-0.69 ms |
| 2,000 | 2.2-2.7 s | 1.0-1.2 ms |

`Transform` is written to be read and allocates freely, so its first row flatters the index. The
growth down the column is the point. It stays as the definition that tests compare against.

## Backlogs share one walk

One walk for each delta is still too much for thousands of small ones. The number of items that a
writer sees in a subtree changes only through that writer's own inserts, as long as its base stays
put. So a `View` remembers the count for each branch, and is kept while the writer stays on one base.

| For each delta or change | A walk each (one run) | Remembered counts (three runs) |
|---|---|---|
| 20 backlogs of 1,400, 40,000 behind | 34 µs | 5-6 µs |
| The same, 400,000 behind | 883 µs | 9-14 µs |
| A client with 1,400 unsaved edits | 33 µs | 0.9-2.0 µs |

At first only branches were remembered, so each edit still scanned about a dozen leaves. Compiled, that
is cheap. But a backlog is rare, so it runs before the compiler has seen it: one delta of 2,000 edits
held each node for 55-170 ms on a crowded machine. A view now keeps one count for each child of a
branch, about 150 bytes a branch, and the same delta took 43-58 ms there. The first two rows above fell
to 1.8-2.3 and 2.8-4.3 µs. A conversation keeps 256 views at most.

## What did not help: recent inserts in each leaf

With 300 live writers in one message, bases move with every delta and nothing can be remembered. We
guessed that the time went on reading up to 128 stamps in each changed leaf, and gave each leaf a
list of its last 12 inserts to add up instead.

| Two alternating runs | Reading stamps | With the list |
|---|---|---|
| 200 behind | 7.3, 7.5 µs | 4.8, 7.2 µs |
| 2,000 behind | 12.3, 12.6 µs | 8.5, 10.5 µs |

The guess was mostly wrong. The profile that followed was led by the loop over a branch's children
and the first touch of each child, which the list does not avoid. About 2 µs, or 2% of a core at
10,000 deltas/s, did not justify a second way to count and 200 bytes a leaf. We took it out.

## What did: recent inserts in each branch

That profile was the hint: the cost was entering each child at all. So the list moved up a level. A
branch that a walk finds busy starts to list its inserts, eight bytes each: version, writer, child and
count. One pass over the entries newer than the base gives the unseen items of all 32 children, and the
walk enters one. The list keeps only as much as recent bases have asked for, and is dropped when nobody
asks.

| Replay, 300 writers (three runs each) | Reading stamps | With the branch's list |
|---|---|---|
| 200 behind | 7.2-7.9 µs | 1.6-2.1 µs |
| 2,000 behind | 10.8-12.0 µs | 4.6-6.5 µs |
| The same two with only the C1 compiler (one run) | 19 and 33 µs | 6 and 11 µs |

The right column includes about 1 µs saved on hashing and allocation. We considered one flat list of
recent inserts by position, and did not build it: it would have been a second index beside the tree.

A child that splits makes its older entries ambiguous, so the list notes the version and is not
believed for that child until bases pass it. The first attempt overwrote that note at a second split,
with a version that could be lower. `ConvergenceTest` failed on its first seeds.

A list holds at most 8,192 entries. A host so overloaded that moving bases are 100,000 behind falls
back to reading stamps, at about 45 µs a delta.

## One tree for server and client

The client's marks turned out to be stamps. Its own items get a count of its operations and everyone
else's get 0. "What the host has" is then a view based on the count of saved operations, so saving a
delta clears its marks by raising one number. The two sides differ only in which side of a gap an
insert takes, and in the client's masks for formats.

A stamp for each item costs 8 bytes, and typing gives every character its own, so runs of items would
save little where it matters. Instead a leaf creates each column only when its items differ in it.
A conversation with 1,000 pasted characters takes 3.2 kB; 100 scattered keystrokes take that to 13.5 kB.

## All or nothing

A delta's second edit of a message counts what its first inserted, yet a refusal must leave no trace.
An undo log needs removal, which the tree otherwise never does. Copying the message costs its whole
size for each such delta. We built neither: edits go into a fork that copies only the nodes it
changes, and the last operation waits until all checks have passed, so a keystroke copies nothing.

Reading the limits back showed a hole. An item can gather any number of attributes, so a small delta
could format one heavy item thousands of times. `Budget` now charges each format for the attributes
that it merges.

## Parsing

At first parsing went through the generated protobuf classes, and a delta was canonical if encoding it
again gave the same bytes. We judged that a hand-written parser would save only 1 µs. That missed the
allocation: a node wakes with cold caches and runs without escape analysis, and `Entry.parse` was 15% of
all that a leader allocated.

`CanonicalReader` asks for each field in turn and refuses anything else, so one pass both reads and
checks. The generated classes remain the definition: `EncodingTest` mutates entries and requires the
reader to accept exactly those that they would write. An entry also remembers its hash, which a follower
used to compute twice, and an update's changes are copied from the entry's bytes.

| For each keystroke, with a node's JVM options (three runs, side by side) | Before | After |
|---|---|---|
| Parse an entry | 1.2-1.3 µs, 3,483 B | 0.25-0.36 µs, 499 B |
| Host: parse and order | 2.5-3.7 µs, 4,809 B | 1.1-1.5 µs, 1,456 B |
| Follower: parse, chain and replay | 3.2-3.5 µs, 5,402 B | 1.0-1.2 µs, 1,128 B |
| Client: apply | 0.39-0.49 µs, 244 B | 0.25-0.31 µs, 100 B |
| The last three with only C1 (one run) | 7.4, 10.2 and 1.1 µs | 4.6, 5.2 and 0.3 µs |

Under C1 most of what is left is SHA-256, which has no intrinsic there. A client with a few unsaved
edits in a large message got no faster: 0.6-0.8 µs before and 0.7-0.9 after.

## Evidence

- `ConvergenceTest` passed with twelve times its usual seeds, 5,076 sessions. It caught each of five
  planted faults: counts not updated on insert, counts kept across a split, counts kept after a
  refusal, a fork that does not copy, and the client taking the wrong side of a gap.
- All 2,000 plain-text cases computed with Apache Wave gave Wave's result.
- The `friendsforever`, `seph-blog1` and `sveltecomponent` traces from Joseph Gentle's
  [editing-traces](https://github.com/josephg/editing-traces) replayed to their recorded end text.
