# 55.1: After a departure was held, an open got a snapshot while the copy caught up

Superseded by [58.4](58.4-let-in-after-a-held-departure.md), whose rule serves every caller.

**Found by** the last record tester, a model, in a random load.

**Cause.** A held departure shuts its author out until it leaves the outbox. That happens when its entry is logged, and the checked document, which lists the participants, may be thousands of versions behind.

**Fix.** A new viewer whom the logged history no longer lists waits until the document has reached it.

**What failed.** A simulated version, with 5,000 versions of backlog and opens every 5 ms on all three nodes, passed without the fix, so it was not kept.

**Test.** Only `tests/system/servers/open_after_a_held_leave_gets_a_snapshot.py`, which CI does not run.
