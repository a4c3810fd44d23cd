# R7: A crowd's searches starved

**Found by** the project's own benchmark: with 160 people searching on three cores, half took over 8 s.

**Cause.** A search ended its page 500 ms after it had arrived. One that had waited so long drafted 50 results, gave one, and was asked again, which made the next wait longer.

**Fix.** The time counts from its turn. That alone would fail again once turns overlap, so a page also gives all that it has drafted before it ends for time or for memory.

**Test.** `CrowdedSearchTest.aSearchThatHasWaitedInACrowdStillFillsItsPage`.

**Cost.** In a crowd, the first results come later, and together.
