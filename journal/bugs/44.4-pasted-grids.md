# 44.4: A paste from a flex or grid layout joined figures and commands

**Found by** the clients tester.

**How it showed.** A row of "db1", "12" and "3" was saved as "db1123", and two lines of code as one.

**Cause.** The children of a flex or grid element are blocks whatever their tags, and the reader took spans for inline text.

**Fix.** A flex column, and a grid in code, give a line for each child. Other grids put a space between children, and so does a flex row whose styles keep them apart ([53.1](53.1-fixes-that-reached-too-far.md)). A flex row in code gets none, because its children are the tokens of one line.

**Test.** "pasted tables, lists and formulas keep their meaning" in `typed-and-pasted.test.ts`, and `7bc1dc8d:finds/clients/paste_joins_the_cells_of_a_grid.mjs`.

**Cost.** Cells of a grid that touched on the page get a space too. A row whose spacing is not in the copied styles is still joined.
