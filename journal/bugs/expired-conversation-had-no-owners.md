# The owner of an expired conversation was told that there is no such thing

**Found by** a tester (a model), and by another from reading.

**How it showed.** After retention had erased a conversation, `GET C/erasure` gave its owner 404 in place of each domain's state.

**Cause.** The document is gone after an erasure, so the decision lists who may read the report. Retention's decision listed nobody.

**Fix.** It lists the owners as any other does. A document that the node cannot load just then still expires, without them. So do those that 0.6.0 expired.

**Test.** `ErasureVerdictTest.ownersSeeTheReportOfAnErasureByRetention`.

**Cost.** Each expiring conversation's document is loaded once, in the background.
