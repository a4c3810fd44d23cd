# Refused text was lost with the leader

**Found** by the second record tester, an independent model. Four deltas were answered `Refused` during an election, and their text was never kept.

**Cause.** A node sent a refused writer's later deltas to the leader once, and answered at once.

**Fix.** It repeats them until the ledger shows that each is kept, and only then passes the refusal on.

**Test.** `FinalAnswersTest.aUnsavedWritersLaterTextIsKeptThoughTheLeaderIsLost`.

**Cost.** Such an answer waits for a commit.
