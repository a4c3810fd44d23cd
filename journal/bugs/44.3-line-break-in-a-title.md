# 44.3: In a title with a line break, every redraw moved the caret

**Found by** the clients tester.

**How it showed.** A program set a title of two lines. Their words were shown run together, and "old " typed before "database7" was saved inside that word.

**Cause.** A text field drops line breaks, so each redraw took the stored break for someone's new insertion.

**Fix.** The field is given a space for a line break. The stored title changes only when someone edits it.

**Test.** "a line break in a title" in `keys.test.ts`, and `7bc1dc8d:finds/clients/line_break_in_a_title_moves_the_caret.mjs`.
