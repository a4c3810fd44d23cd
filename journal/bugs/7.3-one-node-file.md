# A node ran alone on a three-node domain's data

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** With a file that listed only itself, a node saved a version that its siblings saved too.

**Cause.** `owner` did not record the number of nodes.

**Fix.** It does, and a node refuses another number.

**Test.** `OwnerFileTest.anotherNodesFolderOrALaterReleasesIsRefused`, and the tester's script.

**What that left.** A folder of 0.1.0 or 0.2.0 got its number from the file that this release first started it with.

**Second fix.** Those releases saved a term only before sending it to a sibling, or in a restore. So a saved term above the era's first shows siblings, unless the log has a later one, as it does once the node has run alone (`EarlierLogs`).
Such a folder is refused to a lone node. The vote would not do, since a leader's is for itself.

**Test.** `NodeDataTest`. It replaces a marked test whose folder held nothing but `owner`, which no release that has run leaves.

**Cost.** A lone node reads its log twice, at its first start after the upgrade.
