# 80.8: `replace-node` and `may-stop` believed an emptied node

**Found by** the backups tester. With no node serving, both took node 3 for one without a copy, and two of three copies ended up empty.

**Cause.** They went by any answering node's map. An emptied node has the first one, which lacks added nodes, and no siblings meant yes.

**Fix.** Only the map of a node whose root serves says who the siblings are. Without one, every known node counts as a sibling. `replace-node` also refuses a node that this map lacks, since nothing would rebuild it. `status` prefers the same map.

**Test.** The end of `NodesTest`.

**Cost.** While the root does not serve, `may-stop` says no even for a node with no copy.
