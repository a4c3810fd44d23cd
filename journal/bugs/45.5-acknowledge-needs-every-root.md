# 45.5: `keys acknowledge` needed a root for every author

**Found by** the operator tester, a model.

**How it showed.** The command refused the host's export if someone had written in it whose domain only the host trusts, so the documented repair could not be made.

**Cause.** It passed over the times of other domains' keys, but not over their roots, and a host's export vouches for none.

**Fix.** It passes over those roots too. The signatures are still checked, and the host's head covers the entries.

**Test.** `VerifyCommandTest.anAcknowledgementNeedsNoRootOfAnotherAuthor`. `7bc1dc8d:finds/operator/acknowledge_needs_every_authors_root.py` is right.
