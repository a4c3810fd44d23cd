# 46.3: After a refusal, a correction made with Backspace went on inside the old word

**Found by** a tester of the editor's fixes.

**How it showed.** Bob corrected "two" to "twelve": Backspace, "el", the refusal, "ve". The host saved "twveo".

**Cause.** [40.3's fix](40.3-more-that-a-refusal-interrupted.md) took refused letters for a replacement only if they followed a deleted item. After Backspace they stand before it.

**Fix.** Those count too, so the caret goes after the letters that come back in its line ([53.5](53.1-fixes-that-reached-too-far.md)).

**What is left.** If nothing has been typed since the deletion, the caret stays on the left of those letters. The items do not say whether the key was Backspace or Delete. "with nothing typed" in `after-refusals.test.ts` shows it, and is expected to fail.

**Test.** "the caret goes after" in `after-refusals.test.ts`, and `tests/system/clients/refusal_leaves_a_corrections_caret_inside_a_word.mjs`. **Cost.** None.
