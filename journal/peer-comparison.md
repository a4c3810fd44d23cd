# Putting Lattice beside its peers

The harness began as Node.js only. Lattice's clients could have run in it through the TypeScript
library, or in a second worker through the Java one. The hot document needs millions of deliveries a
second to find the server's limit, and the Java client was known to take about 1 µs for each, so it
is Java. The TypeScript client was not timed here. To keep two kinds of worker honest, every seeded
choice and every check of the final text moved into the driver.

## First figures

These only show that the harness works. Other work kept the machine's 32 cores at a load of 15 to 45,
each row is one run, and the server had not been tuned. Ten cores, seven of them for clients.

| Run | Warm-up | p99 or time | Keys per server CPU-second |
|---|---|---|---|
| `light lattice 10` | 25 s | 99 ms | |
| `light sharedb 10` (four client cores) | 3 s | 164 ms | |
| `hot lattice 2000` | 25 s | 169 ms | 1,078 |
| `many lattice 2000` | 25 s | 136 ms | 1,135 |
| `many lattice 4000` | 60 s | 142 ms | 2,180 |
| `many sharedb 2000` | 25 s | 546 ms | 2,037 |
| `stale lattice`, 2,000 edits | 25 s | saved 450 ms, converged 1,231 ms | |
| `stale hocuspocus`, 2,000 edits | 25 s | saved 276 ms, converged 521 ms | |

## What they point at

**Many documents is mostly the kernel.** At 4,000 keys/s each node's loop used 30-31% of its core in
the kernel and 19-21% in Java. A document gets only 5 to 10 keys/s, so nearly every one of a key's 12
deliveries is its own socket write. After 60 s the compiler still took 1-14% of a core.

**A stale return is bound by cold code, then by the server.** The warm-up never runs the resume path.
With eight returns in a row, on a machine whose load reached 108, the first took 2.0 s and the last
four 0.57-0.82 s. In those four the client used 0.16-0.29 CPU-seconds and the three nodes 0.63-1.25.
Lattice sends all 40,000 missed changes one by one, where Yjs sends one merged state.

[leaps.md](leaps.md) has what came of that.
