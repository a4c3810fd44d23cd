# 3.2: A leader without the relay cut its domain off

**Found by** the tester who recorded clients' requests, a model, by stopping the proxy between the leader and the relay.

**Cause.** Only the leader talks to other domains, and nothing tied leading to having the relay.

**Fix.** The leader tells its siblings whether it has the relay. One that serves, and has had it for 2 s while the leader has not, says so, and the leader steps down (`Succession`).
If the winner lacks it too, that repeats. Three nodes that are alike hold no election. A silent connection ends after its five missed heartbeats, and then counts the same.

**Test.** `LeaderWithoutRelayTest`.

**Cost.** The leader's note of health grows by its signer info, every 2 s. A handover is one election.
