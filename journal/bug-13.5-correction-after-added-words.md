# 13.5: A correction lands after words that someone added meanwhile

**Found by** the tester of the editor's fixes. One person added " days" to "Due in five" while offline, and another typed "ten" over "five". The host saved "Due in daysten".

**Cause.** Since the fix of 4.15, a replacement follows the last item that it replaces. An insert after that item which is ordered later lands before it. Release 0.2.0 had the mirror image, for words added on the left.

**Open.** Following the first replaced item would be right on both sides for two characters or more, but undo would then have to restore the word in one piece.

**Test.** finds/clients/correction_lands_after_words_added_meanwhile.mjs.
