# 46.3: After a refusal, a correction made with Backspace went on inside the old word

**Found by** a tester of the editor's fixes.

**How it showed.** Bob corrected "two" to "twelve": Backspace, "el", the refusal, "ve". The host saved "twveo".

**Cause.** [40.3's fix](40.3-more-that-a-refusal-interrupted.md) took refused letters for a replacement only if they followed a deleted item. After Backspace they stand before it.

**Fix.** Those count too, so the caret goes after the letters that come back in its line ([53.5](53.1-fixes-that-reached-too-far.md)).

**With nothing typed** since the deletion, the caret still stayed on the left, since the items did not say whether the key was Backspace or Delete. The editor now notes the items that it deletes from their right. "with nothing typed" in `after-refusals.test.ts` was expected to fail and passes, beside a test of Delete.
At first the caret also passed line breaks that came back, which was 53.5 again. Its system case showed that.

**Test.** "the caret goes after" in `after-refusals.test.ts`, and `tests/system/clients/refusal_leaves_a_corrections_caret_inside_a_word.mjs`. **Cost.** None.
