# 60.7: An HTML export scrambled right-to-left sentences

**How it showed.** A Hebrew sentence with two English names read in another order than on the screen, so the names changed places.

**Cause.** On the screen each line has `dir="auto"`. The export's lines ran left to right.

**Fix.** Headings, paragraphs, items and code blocks get `dir="auto"`. An item's first paragraph does not: a browser skips such a child when it looks for the item's first letter, and the bullet would stay on the left. Items carry their own margin, so that it changes sides too.
The words that an inline reply quotes stand in an English byline. If they have right-to-left letters, they are put between U+2068 and U+2069, which also works in Markdown.

**Test.** "right-to-left lines" in `exports.test.ts` measures where the names are drawn, in each kind of line.

**Cost.** 11 bytes for each line. Markdown has no way to give a line a direction, so there the viewer decides.
