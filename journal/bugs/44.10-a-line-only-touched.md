# 44.10: Styling a line selected with Shift+Down changed the next one too

**Found by** the clients tester.

**How it showed.** Making one checklist item a heading made the next one a heading too, and dropped its tick.

**Cause.** `selectedLines` counted a line whose start the selection only touched.

**Fix.** That line is left out, for styles, indents, ticks and the toolbar's state.

**Test.** "styles no line that it only touches" in the unit tests' `editor.test.ts`, and `tests/system/clients/selected_line_takes_the_next_ones_tick.mjs`.
