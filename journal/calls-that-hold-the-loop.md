# Calls that hold the loop

## The problem

A node has one loop, and a call that keeps it delays every keystroke on that node. A call's own duration
does not show this. So `ApiBenchmark` asks for `/health` every half millisecond on another connection
during each call, and records the longest wait: the call's *hold*.

Holds in ms, one run each, on twelve shared cores at a load average of 30 to 60:

| Call | Before | After | Cause |
|---|---|---|---|
| Read 10,000 messages, just after a change | 20 | 3.1 | Encoding the document |
| Read a message of 1,000,000 characters | 9.9 | 0.6 | Its spans and JSON |
| Read an earlier version of 10,000 messages | 12 | 3.5 | Loading and encoding it |
| First search of a long message | 61 | 9.4 | One step read a whole message |
| Stream 10,000 versions | 15 | 6.3 | JSON for a block of changes |
| Add 2,000 accounts | 19 | 8.1 | Checking the body; what is left is one log entry |

Two later runs gave 2.9 and 21 ms for that stream, and 7.2 and 14 for the accounts. Loading a large document
from the store is still one step: 17 and 34 ms on a node that had just started.

## Options

- **Smaller steps on the loop.** Right for search and for lists of accounts. For encoding it would need a
  resumable encoder, and a document that changes between the steps.
- **Encode on the loop, render on a thread.** This was the old way. The encoding was the hold.
- **Freeze the document, and do everything on a thread** (chosen). The item tree already copied on write,
  for drafts. Freezing raises its generation and keeps the root, so typing pays one copied path after a
  read, and nothing otherwise. The price is that an unchanged document is encoded again for each read.

## Earlier versions

The first read near version 1,000,000 played the whole history: 2.6 s here, and 7 to 12 s on a busier
machine. Making checkpoints as people type had been rejected for its cost. But a busy document is stored
now and then anyway, and keeping one of those copies every 8,192 versions or more costs only a second
row. The first read then took 160 ms.

## Wrong guesses

- Listing 2,000 histories still held the loop for 16 ms once its JSON was written elsewhere. The cost was in
  reading the *request*: reflection looked up each field's annotation for each item. Cached, it is 4.5 ms.
- A backup of 3 GB delayed one save by 300 to 420 ms in each of five runs. The node was not at fault: the
  command synced its file once, at the end, on the same disk as the log. With a sync every 4 MB, the
  slowest save took 34 ms, and the backup no longer.
