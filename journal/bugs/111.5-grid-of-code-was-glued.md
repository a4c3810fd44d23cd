# 111.5: Chromium glued the lines of a grid of code

**Found by** the tester of the editor's fixes: `rm -r build` and `ls src`, dragged over in a `code` with `display:grid`, were saved as `rm -r buildls src`. 0.4.0 does so too.

**Cause.** Chromium leaves out a grid or flex element that holds the whole selection, and copies its children as spans. Only the plain text has the breaks, and it was not read for HTML with computed styles.

**Fix.** Following the plain text would bring back 111.1: a flex row of tokens gives the same spans, and a break between each two. So `areLinesOfCode` also asks what the spans hold. They are lines if at least half are named so, or hold several tokens while no break has a lone blank beside it.

**Test.** clients/chromium_paste_glues_the_lines_of_a_grid_of_code.mjs, which also copies a row, and six rows in typed-and-pasted.test.ts. The three of lines failed first.

**Second fix.** Lines of one bare word were still glued, and so was a grid of prose. Boxes of code are lines too if at least half of their seams would run two words together (`wouldRunTogether`), since the tokens of a row meet at signs. Other boxes get a blank at each such seam. The script has both cases, and a row that must stay whole. Two more rows in typed-and-pasted.test.ts failed first.

**Cost.** It is a guess, as the clipboard does not say. A row of few tokens with no blank between them, such as `f` and `("a b")`, or `10` and `px`, is split, as in the browser's own plain text. In a row of prose, a word that is styled only in part gains a blank, unless that part is a `mark`.

**Open.** A grid of prose becomes one line. Its data is that of a row such as `Do`, `not` and `restart`, and splitting that was 111.1. clients/chromium_pastes_a_grid_of_prose_as_one_line.mjs is tagged `known issue`.
