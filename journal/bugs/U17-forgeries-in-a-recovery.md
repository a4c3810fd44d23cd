# U17: What a recovery cannot tell from the truth

**Found by** reading the journal against the promises. It is open, and no fix is possible: in each case an honest past gives the host the same bytes.

| Forgery | The honest past |
|---|---|
| A thief of the host's key adds to a history's end. | The host signed that after its backup. |
| One who has a backup too makes the marks that choose a branch. | The host has no secret but its key and its backup. |
| A follower swaps an author's signature for one under a made-up or revoked key. | The author's domain has a root that the host lacks, or signed before its revocation. |

Refusing the last was [1.14](1.14-recovery-after-trust-remove.md), which lost saved edits. Comparing followers does not help where one alone has the history.
A head that covered its authors' signatures would close it, but only for new history, and earlier releases could not verify that.

**Tests.** `StolenKeyRecoveryTest.itAddsNothingToTheEnd` and `ScreeningTest.recoveredHistoryWithAMadeUpAuthorsKeyIsTurnedDown`, which are expected to fail.
