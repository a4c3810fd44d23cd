# 17.3: `restore` crashed beside a node of 0.2.0

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** Halfway through an upgrade, `restore` and `replace-node` ended with a `NullPointerException` while a sibling still ran 0.2.0 without serving. Nothing was changed.

**Cause.** 1.1's fix added `split` to a node's status, and the commands took it as always there.

**Fix.** A status without it has none.

**Test.** `NodeStatusTest`.

**Cost.** None.
