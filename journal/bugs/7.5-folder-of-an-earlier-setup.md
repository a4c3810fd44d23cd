# A folder from an earlier setup replaced the domain's data

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** A node started on its folder from a trial, crashed the leader and served the trial's data.

**Cause.** Every new domain had origin 0, so equal terms passed for equal entries.

**Fix.** A domain's first leader draws an origin, and a node takes it when it is proven. A node of another origin stays silent, and its state names both sides.

**Test.** `OperatorSlipTest.aFolderFromAnEarlierSetupTakesNoPart`.

**What that left.** Data from 0.1.0 and 0.2.0 has no origin until it is restored, and a folder without one passed for any setup's.

**Second fix.** Both releases stored a random epoch, drawn by a setup's first leader. Nodes [compare that too](1.8-second-restore-undone.md#with-overrides-on-both-sides), also at the first start after an upgrade (`anUpgradeBesideAFolderFromAnEarlierSetupWaits`).
Signing keys would not do, since a trial and its successor often share them.

**Cost.** Nine bytes in a report. A folder of those releases that was killed before any entry followed its epoch, and so before it had an account, still shows none.
