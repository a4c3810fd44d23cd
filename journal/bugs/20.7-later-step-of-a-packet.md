# 20.7: An exception in a packet's later step ended the node

**Found by** `FailedStepTest`, once [23.1's fix](23.1-unreadable-log-and-a-power-cut.md) had shifted the simulation's timing. It was not shown on the real programs.

**How it showed.** A host that failed while it answered a follower's request for history exited.

**Cause.** [20.1's fix](20.1-a-later-step-ended-the-node.md) guarded a packet's handling, but not what that left for after the leader's lease was confirmed.

**Fix.** Whatever runs through `Link.whileConnected` is guarded in the same way.

**Test.** `FailedStepTest.aPeersPacketThatThrowsEndsOnlyItsConnection`, unchanged.

**Cost.** None.
