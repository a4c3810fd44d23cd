# A node ran alone on a three-node domain's data

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** With a file that listed only itself, a node saved a version that its siblings saved too.

**Cause.** `owner` did not record the number of nodes.

**Fix.** It does, and a node refuses another number.

**Test.** `OwnerFileTest.anotherNodesFolderOrALaterReleasesIsRefused`, and the tester's script.

**Cost.** An earlier release's folder gets its number from the file that this release first starts it with.
