# 37.8: A backdated revocation also backdated an earlier one

**Found by** the tester of the loans, a model. The fix of [24.1](24.1-revocation-misses-when-no-clock-agrees.md) caused it.

**How it showed.** A domain replaced its key with a plain revocation, and later backdated another. An honest post that a doubted clock had dated between the two stopped verifying.

**Cause.** A certificate's entry keeps its earliest date, and the span began there. Two backdated revocations likewise took in the time between them.

**Fix.** The entry lists each span with its own start (`Backdatings`).

**Test.** `FileKeyringTest.aLaterRevocationDisownsOnlyItsOwnSpan`, and `7bc1dc8d:finds/operator/later_revocation_widens_an_earlier_one.py`.

**Cost.** Ten more bytes for a backdated certificate, and 16 for each further span.
