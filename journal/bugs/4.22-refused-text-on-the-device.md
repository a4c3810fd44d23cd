# 4.22: Refused text on the device lost its addresses, strikes and list marks

**Found by** the outages tester.

**Cause.** `typedText` read only inserted characters.

**Fix.** It keeps each letter's attributes, and `markedText` writes addresses, strikes and list marks into the plain text. Each address is given once, or one link over a long paste would multiply. The server's copy is made by `TypedText`, apart from this.

**Tests.** `client.test.ts`: "refused text keeps addresses, strikes and list marks".

**Cost.** None on a keystroke's path.
