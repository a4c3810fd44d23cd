# 111.5, 111.8 and 111.9: still open in the editor

**Found by** the tester of the editor's fixes. There was no time to try a fix for any of them. Each script is in tests/system/clients, tagged `known issue`. The causes are from reading.

## 111.5: Chromium glues the lines of a grid of code

`rm -r build` and `ls src`, dragged over in a `code` with `display:grid`, are saved as `rm -r buildls src`. 0.4.0 does so too. Chromium probably leaves out the grid that holds the whole selection, and `readHtml` ignores the plain text of styled spans. A fix that follows the plain text must not split the tokens of a flex row, as in 111.1. Script: chromium_paste_glues_the_lines_of_a_grid_of_code.mjs.

## 111.8: globs with an ending, and casts, lose their asterisks

Typed or posted by a hook, `rm *2024*.log` becomes `rm 2024.log`, and `char *p = (char*)x` becomes `char p = (char)x`. `wrongBefore` looks one key ahead, and neither it nor `SlackText.OPERATORS` looks for unpaired brackets between the marks. Script: asterisks_of_globs_and_casts_are_eaten.mjs.

## 111.9: "Not all saved" stays after the text was discarded elsewhere

A reload clears it. The page probably asks again only when a conversation's change is announced, and a discard is not. Script: refused_text_that_was_discarded_elsewhere_stays.mjs.
