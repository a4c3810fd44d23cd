# 41.2, 41.3: A copy said `live` as soon as its stop ended

**Found by** the tester of the fixes to reads, an independent model. It follows [28.1](28.1-live-as-a-link-heals.md).

**How it showed.** A wrong root stopped a copy at version 2, and the host went on to 22. Once the right root was added, an open stream went from `stopped` straight to `live`, and reads said `live` at versions 2 to 21 (41.2).
A stop that a good segment ended gave `live` at version 13 of 62, and then `catching_up` (41.3).
The simulation showed the same after `lattice resume`: `live` at version 12 of 23.

**Cause.** A node trusts the copy of a watched conversation without asking, since its host sends every change at once. During a stop those changes are dropped.
The leader fetches them when the stop ends, but a fetch counts as behind only once it has a target and is a second old, and the nodes hear of that later still.

**Fix.** Whenever a followed copy's stop or loan ends, each node asks the host how far it is, as for a first read (`Views.stopChanged`, `Glances.doubt`). The copy is `catching_up` until it has that much.
Every such end passes through that one place: roots that agree, a host that agrees after `lattice resume`, a good copy, and a loan that is kept or dropped. The log and the protocol are unchanged.

**Test.** `EndedStopTest`, `7bc1dc8d:finds/operator/copy_says_live_once_roots_agree.py` and `7bc1dc8d:finds/record/copy_says_live_as_its_stop_ends.py`. The cases of the roots and of `lattice resume` fail without the fix.
That of a good copy passes either way, so only the second script shows 41.3. A dropped loan has no new test: `RestoredFollowerTest` covers it, and passes either way too.

**Cost.** Each node makes one inquiry for each stop or loan that ends, and its readers hear `live` a round trip and up to half a second later. Nothing changes on a keystroke's path.
