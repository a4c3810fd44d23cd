# 82.16: On unequal nodes, a shard changed its leader for ever

**Found by** the stress tester: 224 times a minute, with no load and no fault. A peer's file never arrived.

**Cause.** A chain of hand-overs begins at its far end. Nodes were relieved in order of their numbers, so the taker could hand the shard back before the chain's second step.

**Fix.** The busiest node is relieved first. A taker ends below it, so the chain is finished before the taker has a turn.

**Test.** `PlansEndTest.leadersComeToRest`, over 3,000 seeded domains.

**Cost.** None.
