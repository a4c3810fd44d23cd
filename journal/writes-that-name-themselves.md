# A program's write names itself

## The problem

A program that gets no answer must be able to repeat its write through another node, perhaps after a
failover, perhaps while the first try sits in the outbox for an absent host.

## Options

**A table of keys and answers.** The usual way. It needs a log entry before or with each write, an expiry,
and a rule for a key whose write is still held. Not built.

**Derive the delta from the request (chosen).** The writer id and the new message's id are hashes of the
account and the key, and the write is that writer's delta 1. The history already applies a delta at most
once and already answers a repeat, so the call submits through an in-process session and adds no state.
The event stream is such a session too, which gave it resumption, backpressure and revocation.

For that, a repeat must be the same bytes, so its base cannot be "the newest version". Writes that touch
no existing text stand on version 0, which a stamped index rebases for free. Edits and deletions must name
their version. The price is one writer for each write: 280 bytes of memory, and a limit of a million.

## What went wrong

A session looked for a repeated delta by reading history from its base. From version 0, repeating a post
in 1,000,000 versions took 5,750 ms. Documents now keep each writer's last version, and it takes 9 to 17.

Reading an earlier version has to play history, because deleted text is dropped from documents: 7,500 ms
near version 1,000,000, every time. A playback now leaves checkpoints in the node's store, spaced so that
they weigh about what the history does: 290 to 480 ms. The first playback on a node was no quicker, until
[stored documents became checkpoints too](calls-that-hold-the-loop.md#earlier-versions).

All figures are medians of nine from `ApiBenchmark`, on a machine with a load average of 40 to 80. The
earlier ones had three cores for all the processes.
