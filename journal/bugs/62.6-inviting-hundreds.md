# 62.6: Inviting hundreds was slow

**Cause.** Since [60.2](60.2-misspelt-invitation.md) each invitation has a writer, and each writer read all stored deltas to learn whether its turn had come.

**Fix.** Those who ask in one task share one read. It begins after all of them have asked, so it still waits for their writes.

| People, on four busy cores, one run each | Until all were added | Longest freeze of the page |
|---|---|---|
| 500, before | 12.6 s | 1.3 s |
| 500, after | 1.8 s | 0.8 s |
| 2,000, after | 10.1 s | 7.4 s |

**Test.** The last of `invitations.test.ts` counts the reads.

**Left.** The outbox still goes through all its writers for each, so the time grows with the square. A list of thousands is better added by a program, in one edit.
