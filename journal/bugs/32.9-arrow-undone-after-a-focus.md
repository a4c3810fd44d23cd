# 32.9: The left arrow to a message's start was undone just after a refusal

**Found by** the tester of the browser's fixes. Delete then took the wrong letter.

**Cause.** The refusal focuses a new editor. For 200 ms after a focus, ProseMirror takes any move to the very start for the browser's mistake. Only Home and Ctrl+Home were guarded.

**Fix.** Any key ends that time. It sets a field that ProseMirror does not publish, so the test matters at an upgrade.

That passed the test, but the script still failed now and then. ProseMirror also puts the caret back after 20 ms if it is where the focus left it, which was the start. Now the caret is in its place before ProseMirror hears of the focus.

**Test.** "an arrow key to the start" in `interruptions.test.ts` for the first cause, and `tests/system/clients/arrow_key_is_undone_just_after_a_refusal.mjs` for both. **Cost.** None.
