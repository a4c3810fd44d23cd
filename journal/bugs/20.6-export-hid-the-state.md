# Bug 20.6: `lattice export` hid the state of the copy

Found by reading. It saved a stopped, lagging or recovering copy as if that were the whole history, where a user's export has `Lattice-Status`.

**Fix.** `GET /admin/export` first asks the host as a participant's read would, and sends that header. The command says when the state is not `live`, and still succeeds, since a stopped copy is evidence.

**Test.** `RecoveryTest`, on real processes.

**Cost.** An export at a follower may wait a few seconds for the host.
