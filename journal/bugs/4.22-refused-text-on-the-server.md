# Bug 4.22: refused text on the server lost its addresses, strikes and list marks

Found by the outages tester, in [the device's copy](4.22-refused-text-on-the-device.md). The server's had the same fault.

**Cause.** `TypedText` read only inserted characters, and a refused delta that only formatted was not kept.

**Fix.** `TypedItems` carries `Marks` down its tree, so a format costs a logarithm too, and `MarkedText` writes them as the device does.
Each address is given once, and a line's weight allows for its mark, so a page stays bounded. From log format 3, a refused delta that only sets such marks is kept.

**Tests.** `TypedTextTest.addressesStrikesAndListMarksAreKept` and `marksNeverMakeATextLargerThanItsWeightSays`; `StoredRefusedTextTest.aRefusedDeltaThatOnlySetsALinkKeepsItsAddress`.

**Cost.** `text` under `/refused` now holds these marks. A delta that only formats and is displaced by another of its number is still not kept.
