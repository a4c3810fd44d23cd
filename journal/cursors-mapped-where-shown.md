# Cursors are mapped where they are shown

## The problem

With 300 editors who each move ten times a second, passing on every cursor would send each reader 3,000
messages a second. A cursor also counts its writer's unsaved items, which other servers may not have yet.

## Options

**Map at the writer's node, to a version.** Exact, but only at the moment when the node's document holds
precisely the writer's deltas up to the cursor. That takes a hook in every keystroke's path, and the cursor
would wait a round trip to the host before it left. Not built.

**Pass cursors on as sent, and map them last (chosen).** Leaders hold nothing but a queue of each writer's
newest cursor. A node maps one, once for all its viewers, when its document has the deltas that it counts.
If the writer has since typed to the left of it, it is off by that much until the next, which is on its way.

Keeping only the newest would starve someone who types without pause, whose newest cursor is always ahead
of their saved deltas. So the showing node keeps the oldest unshown one too.

A newcomer would wait up to 5 s for everyone's repeats. Rather than have the host keep and replay all
cursors, a node that sees a new writer sends its own clients' again.

In the simulation, 300 such editors on two domains cost a reader at most 26 messages of 32 cursors in five
seconds, and it saw all 300 (`PresenceTest`). The CPU cost on real nodes has not been measured.
