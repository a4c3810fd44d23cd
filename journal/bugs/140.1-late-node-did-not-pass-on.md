# 140.1: A late node did not pass on that someone was disabled (open, not reproduced)

**Found by** a tester, a model, in one of four runs of `late_restored_node_never_rejoins` on busy cores. Bob still read after 90 s.

**Tried.** 40 runs on eeb3a819 all passed: 22 on eight shared cores, and 18 with three at a time on two cores, at load averages of up to 95. Nothing was changed.

**Not the cause.** The tester's guess was that the node had moved its copy to `left-behind` before it had passed the finding on. It moved it in each of the six passing runs whose logs were read, in one of them 0.35 s after its root opened.
The finding is not in that copy. `lattice restore` writes it to the file `findings`, which is read before the node starts, and deleted only once every shard has logged it. `Courier` sends it for as long as the map gives the node no seat.

**Next.** Run the script with `KEEP=1`. If it fails, node 2's folder tells three causes apart:

| Its `findings` | Cause |
|---|---|
| Is there, and lacks Bob | Its old log lacked the change, which it had applied from memory |
| Is there, with Bob | `Courier` was not heard. See whether the map still has node 2. |
| Is gone | The root took it, and `Verdicts` or the coverage dropped it |
