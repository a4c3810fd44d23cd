# 105.3: commands copied in Firefox were pasted as one line

**Found by** the web tester: `rm -r build` and `ls src`, from a page whose style sheet keeps lines, were saved as `rm -r build ls src`.

**Cause.** Firefox copies nothing of a page's style sheets, and only the HTML was read.

**Fix.** For HTML without computed styles, `PlainCopy` reads the plain text in step with it. A line ends where the plain text has a break and the HTML has one, or a new node. Spaces stay where both have the same. From the first word on which they differ, only the HTML counts. (111.1 changed both rules.)

**Test.** "pasted tables, lists and formulas keep their meaning" in typed-and-pasted.test.ts, and clients/firefox_paste_joins_lines_of_commands.mjs. **Cost.** One pass over a paste's plain text.

**Still open.** Part of a numbered list becomes bullets. For two items of an `ol` and of a `ul`, Firefox 153 gave the same bytes: bare `li` elements, and plain text without numbers. Pages get nothing for `text/_moz_htmlcontext`. Nor does Firefox's own paste into a hidden editable element bring the list back, headless or with the clipboard of X. So no reader can tell them apart, nor see a strike that a class gives. clients/firefox_pastes_part_of_a_numbered_list_as_bullets.mjs shows it.
