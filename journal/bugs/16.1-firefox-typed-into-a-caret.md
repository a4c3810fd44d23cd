# 16.1: Firefox lost keys typed where someone else's caret rested

**Found by** the tester of the apps. After End, "150" was saved as "50". After Home, a whole word stood on the screen under "Saved", and was never sent.

**Cause.** Another person's caret was an empty element among the text. Since the fix of 4.17 it was editable, so Firefox typed into it, and ProseMirror ignores changes there. Uneditable, as in 0.2.0, it stopped Chromium's caret, and Firefox dropped keys beside it.

**Fix.** Carets are drawn in a layer over the editor, so the editable text has no element for them and no browser can treat one specially. They are placed between layout and paint, when the text or its size has changed.

**Test.** beside-others.test.ts, "adds nothing to the editor", in Chromium, and tests/system/clients/firefox_loses_keys_at_anothers_caret.mjs in Firefox. The tests that looked at a caret's neighbouring nodes now look at where it is drawn. Safari was not tried. **Cost.** Up to 12 positions are measured in each frame in which a message with others' carets changes.
