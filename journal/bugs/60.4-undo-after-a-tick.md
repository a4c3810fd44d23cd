# 60.4: Undo after ticking another's box erased one's own typing

**Cause.** A click on a box leaves the caret where it was, and Ctrl+Z acted on the message with the caret.

**Options.** Moving the caret to the ticked line is the least code, but the next keys would then go into someone else's message, and a phone would show its keyboard. One history for the whole page would undo words far off the screen.

**Fix.** `Undoing` remembers the messages that were changed without the caret since the person last typed or went elsewhere. Undo takes those first, also while no message has the caret, and redo goes back the same way.

The first draft let Ctrl+Z outside a message act on the last one used. Someone who deletes a message and presses Ctrl+Z would then have lost words elsewhere, which is this bug again. So it does that only for a message that is empty.

**Test.** `undoing.test.ts`. **Cost.** After typing on, a tick is undone only from within its own message.
