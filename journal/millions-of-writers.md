# Millions of writers

## The problem

At 1,000,000 writers a conversation refused every new writer, and so every removal, deletion and departure. Each HTTP write is a writer, because
that is what makes a repeat apply once for ever. A writer was an object counted at 280 bytes.

## Options

| Option | Why not |
|---|---|
| Forget old writers | A repeat would apply twice, and a follower could no longer tell a host's replay. |
| One writer for an account's HTTP writes | It needs a table of keys, and an order among nodes. |
| Move idle writers to the store | It would lift the limit altogether. But documents are also rebuilt on other threads and by `verify`, with no store. Not tried. |
| **Pack idle writers, give each author a share, and exempt tidying up** | |

A packed writer is a row of 36 bytes, a reference to its author and a slot of a hash table: 52 bytes at 4,000,000. So the new limit of 6,000,000 takes about the
memory that the old one did. Packing starts at 4,096 writers, so an ordinary conversation's keystroke takes the path that it took before.

An author's share of 4,000,000 keeps one editor from using up the others'. It equals the items of a message, so a bot that edits one message fills
that first, and one that posts meets the 200,000 messages long before. A bot that sets the title once a second still reaches its share, after 46 days.

Tidying up must change something, or it would make writers without end. For the same reason, a spent author's open editors cannot add participants
for new writers to remove.

Every new rule is looser than the old one below 1,000,000 writers, where all stored history lies, so it needs no version.

## Saving

A save encoded every writer on the loop. Now it freezes them and encodes aside: chunks of 1,024 rows are shared until one is written,
and the loop copies only the recent writers and the list of authors. At 3,900,000 writers that held the loop
for a median of 324 ms, and now for 51 ms (4 to 62), in five saves each on a shared machine.

## What is left

The limit stays, and docs/http-api.md gives the ways round it. Lifting it means forgetting a writer or moving it to the store, as above.
A node could keep one writer for an account's writes that have no `Idempotency-Key`. But a careful program sends keys, so that
would lift the limit only for those who risk double posts. Not built.
