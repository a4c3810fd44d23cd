# 13.5: A correction lands after words that someone added meanwhile

**Since 0.4.0** the move that is described here is gone: [a page never moves words](../web-no-moves.md). The placement stays. For one character the words stand in the other order, which `open-bugs.test.ts` shows.

**Found by** the tester of the editor's fixes. One person added " days" to "Due in five" while offline, and another typed "ten" over "five". The host saved "Due in daysten".

**Cause.** Since the fix of 4.15, a replacement follows the last item that it replaces. An insert after that item which is ordered later lands before it. Release 0.2.0 had the mirror image, for words added on the left.

**Fix.** A replacement follows the first item that it replaces, and so does the copy that undo makes, which had the same fault. For two characters or more that is right on both sides, in either order. Undo joins the word again across its replacement, so words added after the replacement stay after the word.

One character has only two gaps, and each is wrong in one of the host's orders. The writer who is ordered later can tell, since the replacement arrives while the added text is unsaved. That editor moves its text behind the replacement, once the replacement has not grown for a second: moved at once, it could cut into a number that is still being typed.

Joining across text that had been deleted earlier put that text back in the wrong place at a later undo. A random test of undo found it, and now it is done only where someone's words would otherwise get in. Passing over earlier replacements too put letters out of order, which random-neighbours.test.ts found.

A page that closed before it heard of the replacement made no correction. Now the page that gets its stored deltas waits until they are saved, reads the changes since their base over HTTP, and finds the same crossings there (`LeftEdits`, `PastCrossings`). So does a page that left the conversation and returns. Noting them during the takeover would have missed the usual case, in which the deltas are saved before the snapshot comes.

**Still open.** No correction is made if the page that sends the deltas closes without showing the conversation, or no page returns, or the edit was answered as saved before its page closed, or 20,000 versions have passed. No placement avoids that, and the merge rule is frozen. A test marked to fail shows it.

**Test.** crossings.test.ts, left-edits.test.ts, "the next page" in crossing-edits.test.ts, beside-others.test.ts, "words added after", and tests/system/clients/correction_lands_after_words_added_meanwhile.mjs. **Cost.** A weak map entry for each key, and a look at the neighbour of each incoming insert. A page that shows a conversation for which it has adopted edits reads the changes since their base once.
