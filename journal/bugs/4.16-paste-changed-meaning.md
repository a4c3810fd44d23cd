# 4.16: Pasted tables and Word lists changed their meaning

**Found by** the editor tester, with HTML written in those programs' shapes.

**Cause.** The reader ignored `rowspan`, items and boxes in cells, headings by role and styles by class, and cut Word's numbers to their last digits.

**Fix.** Cells merged down leave blanks. What a line cannot show becomes text: `☑`, `3.`, `4.2`, `c)`, and `⏎` between lines of code in a cell. Scripts get brackets when text runs on, and a shortened address keeps its link. Real clipboards of Word and Excel were not tried.

**Test.** typed-and-pasted.test.ts. **Cost.** Word's lettered items paste as indented paragraphs, not as list items.
