# 111.1, 111.2 and 111.6: a paste in Firefox broke lines in the wrong places

**Found by** the tester of the editor's fixes. The fix of 105.3 caused the first two, and 0.4.0 was right.

| | How it showed | Cause | Fix |
|---|---|---|---|
| 111.1 | Each token of a flex row became a line | Any new node allowed a break, and the plain text has one around each box | Only an element that `mayBeLine` does: a child of `pre` or of its `code`, or one that is named a line |
| 111.1 | A `dd` gained four blanks | Its margin was not counted | It is |
| 111.2 | A tick was on the line above its words | The break before a box was applied after it | A label takes the breaks before it |
| 111.6 | Commands were still joined after a `q`, a formula, a titled picture or a flex box | The plain text was given up at the first difference | It finds its place again at the next word |

**Tests.** In clients/: firefox_paste_splits_a_line_at_each_token.mjs, firefox_paste_parts_ticks_from_their_words.mjs and firefox_paste_still_joins_commands_after_other_things.mjs, each seen to fail first. Four rows in typed-and-pasted.test.ts, run only with the fix.

**Cost.** `mayBeLine` is a guess, since Firefox copies no style sheet. Spans that only a class of another name makes blocks are joined again, as in 0.4.0. From reading: a flex row is still split if its source has line breaks between its boxes, or if the `pre` or its `code` is the row.
