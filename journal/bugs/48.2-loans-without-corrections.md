# 48.2: A loan stopped at an edit that the host's clock had dated ahead

**Found by** a model that followed a lead, in the simulation.

**How it showed.** A host's clock and a peer's were a day ahead for one edit. The host corrected that, and the author's key was then revoked. With the host gone, a restored follower got nothing from that edit on.

**Cause.** Only the host sent its corrections, so the borrower judged the key at the wrong time.

**Fix.** A lender sends them with each page of its list. The borrower takes them if the host signed them and they add to those that it has.

**Test.** `RestoredFollowerTest.theCorrectionsOfTheHostsClockComeWithIt`, which failed before.

**The rest.** At first the key that signed them still had to count, so the loan stopped again once it had ended. That check added nothing: `HostClock` follows a correction only to a time at which its key counted, and a thief of that key could as well sign entries with that time.
So lent corrections are now taken under an ended key too, unless they would replace those of a better key. Ones under a valid key replace any under a revoked key, so a thief cannot shut them out.
`RestoredFollowerTest.theCorrectionsComeWithItThoughTheHostsKeyHasEnded` was expected to fail, and now passes.
