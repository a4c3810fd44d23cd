# 105.10: in Firefox, a composition broke after Ctrl+A, and jumped past a file

**Found by** the web tester, with real dead keys: `écran` over a whole message was saved as `´ecran`, and before a picture it landed after it.

**Cause.** Clearing several lines was left to ProseMirror, which does not do so if the browser's selection differs from its own, as after Ctrl+A. A dead key's composition is emptied before its result is typed, and Firefox puts the caret of a text node that has gone after the file beside it.

**Fix.** `clearForComposition` clears several lines itself. `holdCaretOfComposition` puts the caret back where the emptied node was.

**What failed.** ProseMirror's placeholder for stored marks: it is gone by the time the composition is emptied.

**Test.** clients/firefox_composition_breaks_or_jumps_past_a_file.mjs. **Cost.** One check for each step of a composition.
