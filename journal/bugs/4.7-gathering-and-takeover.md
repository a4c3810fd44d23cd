# 4.7: Past capacity, typing after a quick reopening was refused

**Found by** the clients tester.

**Cause.** The reopened conversation took over a writer whose newest delta was still gathering, and made that delta again with an empty link.

**Fix.** A writer extends only a delta that it made itself. A released conversation takes no more edits, since its writer may have been taken over.

**Tests.** `placement.test.ts`: "typing goes on after a quick return while a delta is gathering", and the seeded case.

**Cost.** One more delta after such a reopening.
