# 15.3: A recovery made nodes with one history call themselves split

**Found by** the core tester, a model that did not write the code.

**How it showed.** In a second restore, with one node down, both other nodes said that they held another history than the leader's, and stopped serving until the third was back.

**Cause.** Two fixes met. The leader read a head for comparing (1.1) while the cut of that branch (1.15) was proposed but not applied. Every node then found its history shorter than the logged head.

**Fix.** A conversation keeps the index of its last cut, and a head that was read before that is ignored.

**Not chosen.** Logging no heads during a recovery. An `end-recovery` can be logged just ahead of a cut, and a recovery can last for days.

**Test.** `RestoredLedgerTest.aHeadThatWasReadBeforeARecoveryCutItsBranchSplitsNobody`.

**Cost.** One more field in a conversation's row.
