# 84: A domain that was listed again got no loan

**Found by** a whole run of the system tests.

**How it showed.** `loans_in_a_large_federation`: a domain that was welcome again had borrowed only up to [1, 1, 18, 18].

**Cause.** By reading: the two that it lacked are those of the host that follows the directory. The case waits until `trust list` shows the change, which reads the fetched file. The node loaded that file up to 5 s later, and on a quick machine it was killed first. So its last word to the lenders still left that domain out.

**Fix.** A node loads each fetch at once, as for [80.14](80.14-recovery-before-the-directory.md).

**Test.** The same case, unchanged.

**Cost.** None.
