# Seed 9014012: An outbox is not empty two minutes after healing

**Found by** a random run of `lattice simulate`, after the fix of [119.3](119.3-change-of-role-after-a-fast-clock.md). It is open.

**How it shows.** `./lattice simulate --from 9014012 --seeds 1` says "PT2M after healing, a.test/0 shard 0 has an outbox: []". It says the same at df54c1b2, before any fix of 119.

**Attempt.** None. It came minutes before the round ended and was not traced, so it may be the system's fault or the checker's. It has no test but the seed.
