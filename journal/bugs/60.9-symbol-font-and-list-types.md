# 60.9: Pasting turned "5 µg" into "5 mg", and letters into numbers

**Cause.** Word writes µ as an `m` in the Symbol font, and the reader ignored fonts. It also read every `ol` as decimal, so a text's "see (b)" pointed at nothing.

**Fix.** Text whose first font is Symbol, Wingdings or Webdings goes through the tables of `dingbat-to-unicode`, also when it is written from U+F020 on. An item with letters or Roman numerals, by `type` or by `list-style-type`, keeps its label as text, as Word's `c)` already did.

**Rejected.** A new line attribute for the kind of number. A 0.3.0 page and a 0.3.0 node's export would show such items with numbers, so two people would read different labels.

**What needed care.** The label was written before the item's children, so with `<li><p>`, as Google Docs writes, it would have stood on a line of its own. It now waits for the item's first line.

**Test.** "pasted tables, lists and formulas" in `typed-and-pasted.test.ts`.

**Cost.** 5 KB more of compressed script. A lettered list does not count on when Enter is pressed.
