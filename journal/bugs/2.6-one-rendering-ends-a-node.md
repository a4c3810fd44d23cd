# Bug 2.6: one export, or a read of one message, ended a node

Found by the API tester. An export of an 80 kB conversation with a long link on every line, or of 12 million empty lines, ran a node out of memory. So did reading one short message with heavy attributes.

**Cause.** The limit of 16 MiB was on the content, which holds a run's attributes once and a line in one byte. The whole CommonMark tree and the whole output were made in memory.
A message's read had no limit, and one of few characters was rendered on the loop whatever its attributes weighed. Even the check made the whole content, up to 192 MiB, to learn its size.

**Fix.** `Rendering` refuses at 64 MiB of output, as it is written. Messages, spans and outermost blocks are made one at a time (`Document.eachSpan`, `LazyBlocks`).
CommonMark needs a list, a quotation or a line whole, so one of those is refused at 64 MiB of tree. The content is measured without being made, for one message too.
Only a message of little `Document.size` is rendered on the loop.

**Tests.** `LargeRenderingTest`; `TranscriptTest.linesThatAreNotOneBlockMayBeAnyNumber` and `oneListIsRefusedOnlyWhenItIsEnormous`.

**Cost.** Two new limits, both answered 413 with their cause. Protobuf and `history` still have none.
