# 155.2: Someone who took part was told that they were removed

**Found by** two testers, which are models. While Bob was offline or his tab was hidden, he was removed and added again, or a group took his place in the list. His library said `removed` for good, and his page dropped keys.

**Cause.** A server will not resume a document from before its reader's last start, and answers `REMOVED`. The docs say to load a snapshot then. Both libraries took it as final.

**Fix.** When `REMOVED` comes in place of `Resumed`, both ask once for a snapshot, and report a removal only if that is refused.

A plain reload would drop the keys of one round trip, and a new writer cannot take over from before the start. So in TypeScript the old document goes on taking edits. The client changes over only with a snapshot that it asked for when all of them were saved, and after which none was made.

At first the caret kept its place only if nobody else had typed in that message. A third tester, a model too, had the rest of a word saved at the message's end. A snapshot does not say which items are new, so the caret now goes where the text around it agrees best, 64 items each way. Among repeated text that can be the wrong copy.
Ten cases of `interrupted-caret.test.ts` failed before, and `rejoin_moves_the_caret_in_the_middle_of_a_word` has the story.

Keeping a person's own start at the server, when a group leaves no gap, lost. It needs a format, and mends neither a real removal nor a group that gives way to a list.

**Tests.** Two in `hidden-tabs.test.ts`, and `ReturnTest` for Java. Each of the three failed before.

**Cost.** A client that was really removed while it was away hears so one round trip later. A steady typist may be sent several snapshots, and sees others' edits only after the last.
