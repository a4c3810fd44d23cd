# 88.2: A conversion in the title was saved with the wrong end

**Found by** the tester of the editor's fixes. After someone else's change, 東京へ行く was saved as 東京へいく.

**Cause.** `retyped`, from 83.19, took all that follows the selection to be unchanged. An input method converts the whole phrase, and selects only its first clause.

**Fix.** The change reaches as far as the texts differ.

**Tests.** "a conversion in the title" in `beside-others.test.ts`, and `conversion_in_the_title_loses_its_end.mjs`. **Cost.** None.
