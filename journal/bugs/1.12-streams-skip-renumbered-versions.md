# Streams skipped versions after a restore or an override

**Found** by the operator and clients testers, independent models. A bare event id was believed at a restored follower, after a second restore, and after an override. A socket there got no answer, and an edit whose predecessor had been lost was deferred for ever.

**Cause.** `Restores` took only a restored host's own new versions for ambiguous. An override left no trace in the store.

**Fix.** Every version after a restore, an override or a cut is ambiguous, whether hosted, followed or recovered. The first leader after an override logs the index from which that holds.
A socket that resumes past its host's head, as freshly asked, ends as diverged. In a domain that has lost history, a delta whose predecessor is still missing after 3 s is refused with `bad_sequence`, and its text kept. If the server had itself deferred deltas on that connection, it does so only when the delta's base is lost too.

**Test.** `RenumberedVersionsTest`. The marking of a cut has no test of its own.

**Cost.** After a restore, a bare id past the backup's version ends as `diverged` even where a follower gave that very version back. Nothing can tell it from one that an earlier restore renumbered.
