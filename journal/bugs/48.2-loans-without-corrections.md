# 48.2: A loan stopped at an edit that the host's clock had dated ahead

**Found by** a model that followed a lead, in the simulation.

**How it showed.** A host's clock and a peer's were a day ahead for one edit. The host corrected that, and the author's key was then revoked. With the host gone, a restored follower got nothing from that edit on.

**Cause.** Only the host sent its corrections, so the borrower judged the key at the wrong time.

**Fix.** A lender sends them with each page of its list. The borrower takes them if the host signed them and they add to those that it has.

**Test.** `RestoredFollowerTest.theCorrectionsOfTheHostsClockComeWithIt`, which failed before.

**Cost.** The key that signed them must still count, as when they come from the host. Once it has ended, such an edit still waits for the host.

**Still open.** `RestoredFollowerTest.theCorrectionsComeWithItThoughTheHostsKeyHasEnded` shows that, and is expected to fail.
