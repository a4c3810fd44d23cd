# Held writes waited in a circle behind a departure

**Found by** the random simulation, seed 7731417, before the fault was released.

**How it showed.** While the host was away, an account typed in one editor. In another, its first delta was a departure and its second changed someone's role. After a change of leader, none of these was ever sent.

**Cause.** The departure waits for the typing, and the typing waited for the change behind the departure. `Lines.held` stopped at a later departure, but never looked at a writer's first delta.

**Fix.** Nothing behind a first delta that is a departure takes a place.

**Test.** `HeldOrderTest.aChangeBehindADepartureHoldsUpNoOtherEditor` and the seed, which both failed before. Seeds 9014012, 52000743 and 52002007 also ended with a full outbox before this fix, and pass with it. They were not traced.
