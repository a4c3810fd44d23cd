# 88.4: Enter after a quoted name mentioned it

**Found by** the tester of the editor's fixes. Enter after `'@alice'` lost the quote and the line break, and called Alice Smith.

**Cause.** Since 83.7 an apostrophe or a hyphen counts as a blank, so a last one matched the blank in her name and kept the menu open.

**Fix.** A last one matches only a name that has it there.

**Tests.** "Enter after a name and a closing quote" in `mentions.test.ts`, and `enter_after_a_quoted_name_mentions_it.mjs`. **Cost.** None.

**An unsteady test beside it.** "styling, copying or typing after a mention" cut and pasted, and expected the mention to live on. It does only if both go in one delta: a silent copy revives no deleted mention. The test now copies for that assertion. Then it cuts, waits until that is saved, pastes, and expects no mention.
