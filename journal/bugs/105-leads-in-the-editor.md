# 105: the web tester's leads in the editor

**Found by** the web tester, as leads that it had no time to isolate.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In Firefox on Linux, a middle click replaced the word that was selected elsewhere. | A quick click pastes before ProseMirror hears that the caret moved. With no time between press and release, it showed in 2 runs of 3. | `settleSelection` reads the selection before a paste or a cut. | "a paste that comes with a move of the caret" in typed-and-pasted.test.ts; clients/firefox_middle_click_replaces_the_selected_word.mjs |
| Ctrl+Backspace or Ctrl+Delete took a file with the word beside it. | Browsers count an element that cannot be edited as part of a word. | `deleteWordUpToFile` stops at the file. The next press takes it. | "a file is not deleted with the word beside it" in late-files.test.ts; clients/word_deletion_takes_a_file.mjs |
| Deleting from a long line's seam into the next line kept the break. | ProseMirror took the segment for a whole line. | `settleSelection` starts the selection before the seam. | "joins lines from where a long one wraps early" in typed-and-pasted.test.ts |

**Cost.** One comparison for each key.

## Not bugs

- **13 words that never arrived** between two reloads of Firefox. The tester's script clicked the first line of a growing message, wherever that was. With its text and its click, and no fault, the click fell on an icon outside the message once the line had scrolled far enough, and keys then typed nothing: 3 runs of 3. That began between words 137 and 150, and the words that were missing are 137 to 149. Shorter texts took every key, in 9 runs. The replay had no bold words or mentions, and does not show why the first run's clicks worked again afterwards.
- **A middle click that pasted nothing.** Firefox's paste event had no text.
