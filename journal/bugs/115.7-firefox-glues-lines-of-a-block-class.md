# 115.7: Firefox glued commands that a class such as `block` puts on lines

**Found by** the tester of the clients: `<span class=block>rm -r build</span><span class=block>ls src</span>` was saved as `rm -r buildls src`, and so with `code` and `kbd`.

**Cause.** Firefox copies no style sheet. Since 111.1, a break in its plain text was dropped unless the HTML gave a reason for it, and nothing took its place.

**Fix.** The utility classes `block`, `d-block`, `is-block` and `u-block` make a block, also after a prefix such as `md:` (narrowed by 124.6). Any other unexplained break becomes a blank where words would run together (`wouldRunTogether`), in a table's cell too.

**What failed.** Taking those classes as a reason for the plain text's break fixed `code` and not `span`: outside `pre`, Firefox's plain text has no break around a span.

**Tests.** clients/firefox_paste_glues_commands_of_a_block_class.mjs, and rows in typed-and-pasted.test.ts, of which three failed first. One earlier row expected `a bc` of three boxes, and now expects `a b c`.

**Cost.** Elements named `block` in a flex row become lines. In such a row, a word that is styled only in part gains a blank, unless that part is a `mark` or a `span`. Lines under another class are parted only by a blank, and not at all where they meet at a sign and one is a single word, as `cd /tmp/` and `ls` do.

**Open.** Spans that a class of another name makes blocks are still glued, as in Firefox's own plain text. Neither form of the copy differs from that of spans that touch, and word processors split runs in the middle of a word, so a blank would alter their text. clients/firefox_paste_glues_spans_of_an_unknown_class.mjs is tagged `known issue`.
