# A follower whose disk hung stayed ready

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** It answered `/ready` with 200 and kept its clients, who saw nothing new.

**Cause.** Heartbeats renewed its contact, and it compared itself only with what was committed when contact began.

**Fix.** A follower that has for 5 s not *received* what the leader says is committed stops serving, until it has it all (`Lag`). The other two hold those entries, so three slow nodes never all stop. A rule on applied entries would shed clients under overload.

**Test.** `SlowNodeTest.aFollowerWhoseDiskHangsStopsServingUntilItHasCaughtUp`, and `threeSlowDisksAllServeOn` against flapping.

**Cost.** One comparison for each message from the leader.
