# 13.3: Enter splits a word that someone is typing in the line above

**Found by** the tester of the editor's fixes. "Pay 1500" was saved as "Pay 15" and, on the new line, "00". Release 0.2.0 saves it rightly for plain lines.

**Cause.** Since the fix of 4.11, Enter at the start of a plain line inserts a marker after the last item of the line above. If it is ordered after keys typed there, it lands before them, and their typist's caret follows them.

**Fix.** That part of 4.11's fix is undone for plain lines after the first, since split words are worse than a misplaced heading. That is now put right afterwards: see 4.11. A marker can go before the line's own only by following that item. Inserting after the line's own marker, as 0.2.0 did, avoids this, but a style that crosses the Enter then lands on the blank line.

**Test.** "Enter at a line's start" in the browser's tests, which failed before, and 7bc1dc8d:finds/clients/enter_splits_a_word_in_the_line_above.mjs.

**Cost.** A style that crosses such an Enter is put right only afterwards.
