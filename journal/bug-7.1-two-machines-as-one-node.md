# A replaced machine came back, and both counted as one node

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** Two posts were saved at one version, and saved posts were lost.

**Cause.** Siblings knew a node by its number alone. Both processes stayed proven, though each lacked what the other had acknowledged.

**Fix.** Each message carries its sender's life. A node that has heard a later life ignores the earlier one, and tells it to start over (`SiblingLives`). That one says so in its state for 5 s.

**Test.** `OperatorSlipTest.aReplacedMachineThatWakesDoesNotVoteWithoutWhatItsSuccessorHeld`.

**What went wrong on the way.** At first only a running node told the sender. A rebuilding one, misled by a stray message, then ignored a live sibling for ever: 16 of 8,000 seeds.

**Cost.** Ten bytes in each message between siblings. The lives are kept in memory, so a machine that hangs, unheard, through both its replacement and a sibling's restart is new to that sibling.
