# Exports that read back

## The problem

The exports were already a CommonMark tree given to commonmark-java's two renderers. The guess had been
that a renderer makes any tree safe. It escapes text, but not every tree has a spelling: `**Note:**text`
is not bold, blanks at a line's edge vanish, two lists in a row become one, and a plain `+ a` came out
as a bullet. The tree also had its own ideas of numbering, and of which deleted messages to show.

## Options

| Option | Why not, or why |
|---|---|
| Another library | Whether `**` counts depends on its neighbours in every CommonMark parser, so a change of writer would not remove the problem. None was tried. |
| `<strong>` wherever delimiters fail | Viewers that drop HTML lose the style, and a parser sees no emphasis node. |
| Write the offending neighbour as a numeric reference | `**Note:**&#116;ext` is bold to every parser, since `&` is punctuation. It is the same character in HTML, so one tree still serves both formats. |

The last was chosen. Ordinary text needs no references. HTML remains for what Markdown lacks: underline,
a blank line, an empty item, an awkward link, and a comment between delimiters or lists that would touch.

A list's items nest under the nearest less indented item. An item that skips a level on screen is one
level down in an export: the alternative was to invent empty items, each with a bullet.

## How it is checked

The screen's rules are in TypeScript and CSS and the exports' in Java, so a Java test could only compare
the exports with a third copy of them. The test reads the real page, with list numbers taken from
Chromium's layout. It parses the Markdown with micromark, which shares no code with the writer. Sixty
seeds of 90 messages agreed in text, styles, links, nesting, numbers, threads and quoted words. Eight run
by default; `EXPORT_SEEDS` sets more.
