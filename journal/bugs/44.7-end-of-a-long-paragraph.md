# 44.7: Ctrl+End stopped short in a long paragraph

**Found by** the clients tester.

**How it showed.** After Ctrl+End in a paragraph of 29,000 characters, typing was saved 845 characters before the end.

**Cause.** A long line's later segments are laid out only near the screen. By reading, Chromium's own move stops at one that is not.

**Fix.** The editor makes the move for Ctrl+End and ⌘↓, with and without Shift.

**Test.** "Ctrl+End reaches the end" in `keys.test.ts`, and `7bc1dc8d:finds/clients/end_of_a_long_paragraph_is_missed.mjs`.
