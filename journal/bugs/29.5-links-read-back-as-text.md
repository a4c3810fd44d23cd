# 29.5, 29.6: A key before a link, or an accent within it, removed the link

**Found by** the tester of the apps. In Firefox, a key before a link at the start of a line removed that link for everyone. In Chromium, so did any composition within its words.

**Cause.** A browser copies or rebuilds elements as it edits, and ProseMirror then reads them again by the schema's rules. The link had none, so it was read as plain text. An inline reply's anchor had none either, and a line's rule dropped its style.

**Fix.** All three have rules. A link is read only if its scheme is safe, and an anchor only with a number. Pasted HTML does not come this way. Playback's author mark needs no rule, since playback takes no edits.

**Test.** `compositions.test.ts`, `tests/system/clients/firefox_key_before_a_link_removes_it.mjs` and `composition_in_a_link_removes_it.mjs`. The rules for lines and anchors have no case that fails without them. **Cost.** None.
