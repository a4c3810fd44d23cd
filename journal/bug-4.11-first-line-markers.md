# 4.11: A tick or heading on the first line moved, or was lost

**Found by** the editor tester, with Enter, Delete and undo on the first line.

**Cause.** The first marker was always kept and restyled, so two lines swapped markers. Enter at the start of a plain line gave its text a new marker. A displaced first marker was deleted with its style.

**Fix.** A line whose text outlasts a change keeps its marker, on any line. A marker that is pushed down loses `first`, and undo never sets it again. A style that crosses Enter is handed to the line that holds the text, in either order. Undoing a first line's last word leaves that line blank.

The change for plain lines after the first was undone: see 13.3.

**Test.** first-line.test.ts. **Cost.** Enter at the start of a plain line now inserts at the end of the line above, as for styled lines, so a key typed there in the same round trip can land in the new blank line.
