# An erased span joined two histories

**Found by** a tester, which is a model, on real processes.

**How it showed.** A host was restored, wrote another version in place of a lost one, and erased an earlier message. A member that had the lost version went on across the span, after `lattice resume` or after a week away. So did the host itself, when it was restored again from a backup that had the lost version. Both then showed different documents at one version and hash, as live.

**Cause.** A stand-in agrees with any hash, and the mark then sets a true hash on whatever came before.

**Fix.** Where two hashes agree only because one is a stand-in, the entries decide. A blank entry keeps its writer, its number and its time, and a delta that is ordered again gets another time. If the peer's segment begins just after the copy's last version, it is asked again from one version earlier. A member stops as at any fork, and a restored host finds where the branches part.

Making one's own part blank and comparing stand-ins lost: it needs the list of erased messages, which comes only with the mark, and a pass over the whole span.

**Tests.** `ForkInSpanTest`, in which the three stories with a lost version failed before, and the two system cases that found it.

**Cost.** At most one more request when a copy enters a blank span. No format or protocol changes, and a member on 0.6.0 still joins them.
