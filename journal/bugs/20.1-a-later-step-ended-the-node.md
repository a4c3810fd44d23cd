# Bug 20.1: an exception in a later step ended the node

Found by reading, as what [2.1](2.1-sign-in-stops-a-node.md) had left. No input is known to cause one, so it was not shown on the real programs.

**Cause.** Only the first step of a request or message was guarded. A read after the barrier, a background check, a stream's writer, a peer's packet and a document's encoding all ran straight on the loop.

**Fix.** `Loop.attempt` runs work for one call, client or conversation. If it throws, the call gets 500, the stream is reset, the conversation is closed for its viewers and its deltas are deferred,
a background check moves on, the peer's connection starts again, and a document is left unsaved. A followed document that may hold half an entry is dropped.
Applying the log and writing copies still end the node, and so do the leader's own timers, whose state spans conversations.
The simulation's loop survives only where a test asks for it, or it would hide the bugs that its fuzzing finds.

Turning a replay's exception into a failed check would have been shorter, but a local bug would then cut history on every node.

**Tests.** `FailedStepTest`, where a stored document that does not load stands for the bug; `DocumentSaverTest`; `HttpServerTest.aWriterThatThrowsBreaksOnlyItsResponse`.

**Cost.** A keystroke passes a few more `try` blocks and lambdas. Such a conversation is closed with `TOO_MANY`, since clients know no other cause that lets them come back.
