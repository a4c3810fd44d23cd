# A replaced machine came back, and both counted as one node

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** Two posts were saved at one version, and saved posts were lost.

**Cause.** Siblings knew a node by its number alone. Both processes stayed proven, though each lacked what the other had acknowledged.

**Fix.** Each message carries its sender's life. A node that has heard a later life ignores the earlier one, and tells it to start over (`SiblingLives`). That one says so in its state for 5 s.

**Test.** `ReplacedMachineTest`.

**What went wrong on the way.** At first only a running node told the sender. A rebuilding one, misled by a stray message, then ignored a live sibling for ever: 16 of 8,000 seeds.

**What that left.** The lives are kept in memory, so a machine that hung, unheard, through both its replacement and a sibling's restart was new to that sibling, and the two elected a leader without saved entries.

**Second fix.** Storing the lives would fail with an old or empty disk. But no life leaves its silence without this node's report, so an unknown one that says it has left it is older than this process.
Such a life counts only if it is the first that a silent node hears, and the third node's report names no other. Any other starts over.
Our first version did not tell a life to start over once no life of that sibling counted, and three nodes waited for ever (seed 176).

**Cost.** Thirteen bytes in each message between siblings. When siblings disagree about which machine is the node, both machines may start over, which takes 5 s.
