# 151.13: A hidden tab acted on the text that it had when it dozed off

**Found by** a tester of the web app, a model. When closed, a hidden tab deleted its empty message, which someone else had filled. It also put a file into a message that had been erased (152.2), and another tab's file before its caption (156.3).

**Cause.** A paused conversation still looked open and live. So did one that had reconnected and not yet caught up, which the tester's scripts did not try.

**Fix.** `Conversation.isCurrent`. Empty messages are swept only while it holds, and a file wakes its conversation and waits for it.
The protocol has no message for "you have caught up", and I first meant to add one. But a server sends its whole list of cursors only to a viewer who lacks no version, and the client asks for that list after every open. That also answers the sweep's other question, whether anyone is in the message.

The editor's corrections of crossed edits also happen unasked. They are left as they are: they are made to cross other edits, and insert no words.

**Tests.** `hidden-tabs.test.ts`. All three failed before.

**Cost.** An empty message stays if its tab is closed while it dozes. A file whose upload ends while the socket is down waits for the socket.
