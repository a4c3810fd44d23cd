# The first line's marker

## The problem

A line's style is on the U+000A that starts it. A message that starts with text has none for its first
line, so whoever first styled that line inserted one at the start. Two browsers showed what that costs:
two people who styled the line at once got two markers, and so an empty line; and text typed at the start
at the same moment landed left of the marker, which split the line.

## Options

| Option | Messages typed in the app | Posted by a program, or stored earlier | The API's `text` |
|---|---|---|---|
| Start each new message with a marker | Right | Still wrong | Gains a leading line break, unless every read and every position hides it |
| Add the marker when a message is opened | Right | The same race, now between readers | The same, and reading becomes writing |
| Put the style on the line's characters | Wrong for an empty line, and for typing that lacks it | The same | Unchanged |
| A marker that says it is the first line's (`first`) | Right | Right | Unchanged for plain text |

The first was the plan. It fell because stored messages cannot be given a marker afterwards without the
race itself, so it needs the fourth as well, and the fourth needs no help. Only the fourth was built.

## The choice

A marker with `first` describes the first line wherever it stands, and starts no other. Of several, the
leftmost counts, which is the one that the host ordered last: the same rule as for formats. In effect the
first line has a marker from the start, stored only once it says something. Markers stored earlier have
no `first`, so they read as before.

Programs that read `text` would still see a line break where a displaced marker stands. So its author's
editor moves it to the start when it sees that. Nothing depends on the move: a test closes that editor first.

## Undoing a delete that two people made

Undo inserts a copy, so two undos made two copies. Skipping the undo when a copy is already there fails
when the undos cross too. Instead the delete that the host ordered first owns the text. The other writer
can tell, because the first delete reaches it while its own is unsaved. Its undo then does nothing, and a
copy that it made before it knew is deleted. The price: if only the second person undoes, the word stays
deleted, as the first person wanted.
