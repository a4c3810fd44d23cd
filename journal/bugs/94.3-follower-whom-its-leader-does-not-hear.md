# Beside 94.3: A follower that its leader did not hear went on serving

**Found by** `EveryCutTest`, which cuts every pair of three and of five nodes, and each node from each of two relays, one way and both.

**How it showed.** A follower heard its shard's leader, which did not hear it. Its clients' edits stayed on their devices for good, under the status `live`. So did those of a node whose passage led there.
It was seen only in the simulation. A real connection that is silent one way ends, which should hide it.

**Cause.** Heartbeats said that the leader had a majority, which it had through the third node. Only falling behind would have stopped the follower, and nobody else wrote in that shard.

**Fix.** A heartbeat does not say `backed` to a follower that has not been heard for 5 s. Followers of 0.4.0 already act on that field.

**Test.** `EveryCutTest.betweenTwoNodes`.

**Cost.** A follower that returns after over 5 s may serve one heartbeat later, which is at most 0.2 s.
