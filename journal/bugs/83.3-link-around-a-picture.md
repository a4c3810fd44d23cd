# A Markdown link around a picture lost its address

**Found by** the tester of public reports, a model, with a build's badge.

**Cause.** A picture becomes a link, and text has one `link`. The inner address replaced the outer.

**Fix.** The text leads to the outer address, and the inner follows in brackets. Letting the outer win alone would only have lost the other.
A link or mention whose label has no words now shows its address.

**Test.** `OtherFormatsTest.aPictureInALinkKeepsBothAddresses`. `NothingDroppedTest` compares 2,000 seeded texts with the CommonMark library's own HTML.

**Cost.** A badge takes more room.
