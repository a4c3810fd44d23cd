# 4.11: A tick or heading on the first line moved, or was lost

**Found by** the editor tester, with Enter, Delete and undo on the first line.

**Cause.** The first marker was always kept and restyled, so two lines swapped markers. Enter at the start of a plain line gave its text a new marker. A displaced first marker was deleted with its style.

**Fix.** A line whose text outlasts a change keeps its marker, on any line. A marker that is pushed down loses `first`, and undo never sets it again. A style that crosses Enter is handed to the line that holds the text, in either order. Undoing a first line's last word leaves that line blank.

For plain lines after the first, inserting above the line split words there, and was undone: see 13.3. There Enter gives the text a new marker, and whoever is ordered later hands the style to it. That writer can tell, since the other's edit arrives while its own is unsaved. This also keeps a tick with its item when another is typed in front of it. Undoing the Enter leaves the text its style.

If that writer's page closes before it hears of the other edit, the next page hands the style over, [as for added words](13.5-correction-after-added-words.md).

**Still open.** Where no later page can, the style stays on the blank line. A marker cannot go before the line's own without following the last item above it, and [no other placement helps](../web-no-moves.md). A test marked to fail shows it.

**Test.** first-line.test.ts, crossings.test.ts and left-edits.test.ts. **Cost.** Enter at the start of a styled line inserts at the end of the line above, so a key typed there in the same round trip can land in the new blank line.
