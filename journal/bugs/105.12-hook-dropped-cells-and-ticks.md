# A hook dropped a table's empty cells, and a checklist's ticks

**Found by** the web tester, a model. Tables with 7 under "errors" and under "warnings" were saved alike.

**Cause.** Each cell became a line, and blank lines were skipped. Chosen options were left out as repeats.

**Fix.** A row is one line, with ` | ` between its cells. Checkboxes, and any options of which some are chosen, become a check list.

**Test.** `NothingDroppedTest.aHookKeepsEachCellInItsRowAndColumn`, `OtherFormatsTest.aChecklistKeepsItsTicks`, `hook_drops_empty_cells_and_ticks.mjs`.

**Cost.** A line break inside a cell becomes a blank.
