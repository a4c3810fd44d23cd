# The store lags the log, conversation by conversation

## The problem

The starting design priced an edit at three store keys, about 22 µs of the 53 µs that a node of the
largest domain has for it. RocksDB takes about 140,000 keys a second on one core, compaction included.

## Options

**Write each entry as it is applied.** Simple, and the cost above. History then also has to be
regrouped into blocks for backfill, or be sent with two signatures on every keystroke: about 380 bytes an
entry where a block needs about 80.

**Checkpoint everything every few seconds.** Few keys, but one pause in which a thousand or more
conversations are encoded and signed. Every keystroke crosses three or four nodes, so a 20 ms pause
every 5 s on each touches more than 1% of them, and sets the p99.

**Flush each conversation on its own (chosen).** A conversation's row records the last log entry that it
contains, as a database page records its log sequence number. It can then be written at any moment between
two log entries, and replay skips what it has. The store is always a valid snapshot for the index before
the oldest unwritten change. There is no pause, a burst of typing costs two keys, and the tail becomes a
block, with superseded signatures dropped, as a side effect.

## What it demands

A command's outcome may depend only on its own conversation, because after a restart other conversations
may be ahead. So limits that span conversations (the outbox's size, the recovery gate) are judged before
a command is proposed, never while it is applied. Rows outside conversations are unconditional writes,
which replay to the same end. Refusals are written at once and so can be ahead of their conversation; that
is harmless because a refusal covers only deltas that no earlier command could have applied.

A backup has no log behind it, and a stored cursor can be ahead of an unwritten conversation. A restore
therefore deletes all cursors.
