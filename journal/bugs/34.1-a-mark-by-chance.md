# 34.1: An entry of 0.2.0 can bear the mark of a believed time by chance

**Open. Found by** the author of [14.1](14.1-revocation-misses-lagging-key-times.md)'s fix, from reading. It is shown in a test, and not on real processes.

**How it shows.** While its clock was ahead, a host of 0.2.0 stored any pair of times. In one of 600,000 both are round, which now says that it believed the shown one.
If a key that signed that entry ends between the two times, the history fails until the root [acknowledges](../../docs/trust.md#acknowledging-edits) it. Release 0.2.0 judged it at its key time.

**No rule can tell from what is stored.** The same bytes come from a host of 0.3.0 that started a day late and took a revoked key's edit, which must fail.
No other mark in the entry would do: 0.2.0 accepts no further field, and can itself store any shown time with any earlier key time.

| A sign outside the entry | Why not |
|---|---|
| The mark counts only beside a statement of the host's, or in a newer format of export | Whoever holds the file can leave that out, as a follower on 0.2.0 does. Every lagging entry would then escape revocations. |
| A leaf beside each head in its batch signature | It cannot be left out, but adds a hash to every keystroke's proof. What 0.3.0 has stored would lose its marks, and one head covers entries from both sides of an upgrade. |
| The upgraded host signs a correction for all its earlier entries | It does not reach earlier exports or hosts still on 0.2.0, and no node knows the last key time that 0.2.0 gave out. |

None of these was built.

**Test.** `ExportAuditTest.itDoesSoTooIfItsTimesAreRoundByChance` is expected to fail. The test before it passes with either time a millisecond off.
