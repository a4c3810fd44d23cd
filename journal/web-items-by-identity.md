# The browser's edits name items, not positions

## The problem

The editor on screen cannot always show the document as it is. ProseMirror ends an input method's
composition when a remote edit touches its text node, so that message must lag while local typing goes
on. And 2,000 deltas/s cannot each be drawn. A position read from a lagging view is wrong in the
document. Undo and remote cursors have the same trouble over longer times.

## Options

Only the last was built.

- **Hold the whole conversation's updates during composition.** No positions need mapping, but every
  other message freezes too, and Android composes nearly all typing.
- **Queue one message's edits and transform local ones against the queue.** That is a second
  transformation algorithm, which the marks were meant to spare the client.
- **One object for each item.** Deleted items keep their place, so a reference to an item is a position
  that never needs mapping. The view keeps the items that it shows. A keystroke becomes "insert after
  this item", which is exactly the rule for inserts, however far behind the view is.

## What followed

- Composition needs one line: do not refresh that editor while it composes.
- Undo keeps lists of items. Restoring deleted text inserts each stretch beside its own tombstones, so
  it goes back around other people's words. prosemirror-history and prosemirror-collab are not used.
- A cursor is two items, and follows its writer's edits without any cursor message.
- A view can refresh some lines and leave the rest behind ([web-large-messages.md](web-large-messages.md)).

The cost is an object for each character. Messages stay as runs until they are first shown or edited.
Applying 40,000 incoming inserts against 1,400 unsaved ones took 297-395 ms in Node 20 (six runs, AMD
EPYC, machine load 65-74).

This client groups steps into ops differently from the Java one. So the vector test compares each
edit's effect by content hash, and checks the bytes of deltas by encoding the vectors' own ops.

## Wrong guesses

- Undo took back one letter at a time. It told pastes from typing by ProseMirror's `uiEvent`, which
  version 1.46 sets for typing too. It now goes by the size of the change and where the caret was.
- The status said "Saved" while offline. Preact's signals skip a component whose props are the same
  objects, and a conversation changes in place. Every component that reads one now calls `useLive`.
  Only the browser test of an outage showed this.
