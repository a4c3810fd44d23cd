# Reading pasted HTML

## The problem

Pasting changed meaning: `10<sup>6</sup>` became 106, lists lost their numbers, Word's lists became lines
that start with "·", hidden text appeared and formulas vanished.

## Options

The guess was that a library would have solved this. `hast-util-to-mdast` 10.1, the reader behind
rehype-remark, was given the nine reported inputs:

| Input | Result |
|---|---|
| `<ol start=5>`, a `<br>` in an item, an empty cell | Right |
| `10<sup>6</sup>` | `106` |
| Word's list | `· a` |
| `<li role=checkbox>` | A bullet with a picture |
| Hidden text | Pasted |
| MathML | Dropped |
| `<b> word </b>` | Loses both spaces |

It also loses bold that is given as a style, which is how Google Docs writes it, and turns underline into
italics. So it would fix three inputs, break two that worked, and need our own code for the other six.
CKEditor's reader for Office needs its editor. ProseMirror's parser, read but not tried, has no rules for
any of these, and needs a nested schema that would then be flattened. `mathml-to-latex` works, but adds
170 kB to the page and gives `c^{2}` to people who copied `c²`.

## The choice

The browser parses, and a walk over its tree makes lines, with one small file each for styles, list items,
and scripts and formulas. Finding where a typed address ends did go to a library, Linkify, which was right
on 11 of 13 awkward addresses; it takes a Chinese full stop for part of one, and finds no IPv6 address.

Superscripts become Unicode's own, or `^(…)`, and not a new style. They then stay right in search, in the
API's `text`, and in a terminal. A list's first number does need an attribute, `start`. It is stored only
where counting would give another number, so a pasted list renumbers when items are added.

Lines are put in by our own function. ProseMirror's gives a blank line the attributes of whatever is
pasted, and gives the text after the caret those of the last pasted line, which moved ticks.
