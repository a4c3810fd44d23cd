# `restore` and `replace-node` emptied another node's folder

**Found by.** A tester's lead, which a developer tried. Both are models.

**How it showed.** With a `data` line that named the folder of another node or domain, both commands set its data aside. `replace-node` had asked the wrong siblings whether they could spare it.

**Cause.** Only a node's start read `owner`.

**Fix.** Whatever locks a data folder refuses one that names another node or domain. Its format and number of nodes may differ, since a restore is how those change.

**Test.** `NodeDataTest.anotherNodesDataIsNeitherSetAsideNorRestoredOver`.

**Cost.** To give a folder to another node, an operator moves it away first.
