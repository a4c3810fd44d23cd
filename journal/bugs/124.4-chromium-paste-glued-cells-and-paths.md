# 124.4: Chromium's paste glued cells, paths and amounts (fixed in part)

**Found by** the tester of the clients. Spans with `display: table-cell` that held 12 and 34 were saved as `1234`. A grid of `/var/log` and `/etc/app` gave `/var/log/etc/app`. 0.4.0 does the same.

**Cause.** The reader knew cells only by their tags. Chromium leaves out a grid that holds the whole selection, and `wouldRunTogether` parts its boxes only where letters or digits meet.

**Fix.** An element that a style makes a cell has a blank on each side.

**Test.** clients/chromium_paste_glues_styled_cells.mjs and a row in typed-and-pasted.test.ts, which failed first.

**Cost.** Line numbers in such cells, which were glued to their code, are now parted from it by a blank.

**Open.** Boxes that meet at a sign are still glued, and so are two `display: flex` custom elements if the first has several children. No change was written for these. From reading: the copy of `12.5%`, `3`, `-4` in a grid has the same form as that of `db-`, `prod`, `-7` in a row, which 118.8 needs joined, so a wider rule brings that bug back. For the custom elements, `brokenSeams` loses its place in the plain text at a box with breaks inside it. Following it word by word should help, but also changes what counts as lines of code, which caused 118.1. clients/chromium_paste_glues_paths_and_amounts.mjs is tagged `known issue`.
