# A quoted numbered list merged with the next

**Found by** the tester of public reports, a model. 1, 2, 1, 2 showed as 1, 2, 3, 4.

**Cause.** Whether a list needs `start` was judged from the source's tree, while readers count along the flat lines.

**Fix.** `Lines` counts as readers do, and sets `start` wherever they would show another number than was sent. Hooks' lists use it too.
A quoted list still does not show as quoted, since a line has one kind.

**Test.** `OtherFormatsTest.aListAfterAQuotedOneCountsAnew`. `NothingDroppedTest` compares the export's numbers with the source's.

**Cost.** None.
