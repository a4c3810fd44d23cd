# The Java client

One library has to serve programs, a load tool with tens of thousands of clients in a process, the
seeded simulation and replay. So it has no thread, clock or socket: it runs on a `Loop` and a
`ClientTransport`.

Figures are from a 32-core machine that other work kept at a load of 15 to 100, so they are rough.

## Cost

| What | Figure | How |
|---|---|---|
| Applying a remote keystroke | 0.9-1.8 µs, of which parsing is 0.35-0.7 | 30 clients on one thread, 200,000 inserts by 300 writers, in updates of 1, 10 and 100 |
| A connected client | 1.4 KB of heap | 5,000 on one loop, over real sockets |
| An open conversation of 1,000 characters | 2.5 KB more | The same |

300 editors at 10,000 keystrokes/s therefore need about four cores. Sharing one parsed update among
the clients of a loop would save a third at most, and would make the load tool's clients unlike real
ones, so it was not built.

## Decisions

**Listeners run after a whole update.** Only an update's last version has a hash. A listener that
edited between two changes would have no base hash for its delta.

**Pastes are split before they reach the document.** The document clears marks one operation at a
time. If one operation were cut across deltas, another writer's change could land between the pieces
and count items that are still marked.

**A refusal loads a new snapshot.** The document does not keep deleted text, so it cannot roll back.
The first version then reported `SAVED` for a removed writer, because nothing was waiting for an
answer. A refused writer now stays `ON_DEVICE`.

**Everything goes out with `Hello`, up to a point.** That saves a round trip on each reconnect. The
first version sent up to its whole 4 MiB window. Reading the server showed that it drops a client
after 1 MiB while the token is being checked, so a large offline backlog could have reconnected for
ever. Deltas now stop at 256 KiB until the welcome.

**Silence is judged by bytes, not frames.** Otherwise a snapshot that takes longer than `silence_ms`
to arrive could never be loaded. Arriving bytes only note the time; the one timer checks it when due.

**Replay holds updates back beneath the client.** An agent must stop at a version in the middle of an
update, whose hash only the other writer's `Saved` gives. No real client has that, so it is a
transport wrapper in the replay tool and not a feature of the library.

## Failing over

One run against three real nodes, timing one edit from the fault until it was saved: 166 ms when the
client's node was killed, and 3.7 s when it was paused, which only silence reveals.

## Applying edits, a second time

In `stale.json` the returning clients held up the live ones on their threads, and in `hot.json --rate 5` the clients took a third of the
machine. `ApplyBenchmark` (in `load`'s tests) feeds frames of both shapes to clients and the audit's `Witness`, with a worker's JVM flags.
Unless it says otherwise, every figure here is from four or eight cores, at low priority, of a machine with a load of 15-55.

| For each change, once compiled; the four run side by side | `stale` | `hot` | Allocated |
|---|---|---|---|
| Before | 405-450 ns | 920-1,140 ns | 1,410-1,480 B |
| Updates read without the generated classes | 260-320 | 790-1,030 | 540-610 |
| And attributes in the items' spare bits | 260-340 | 790-880 | 530-600 |
| And a flat table of messages, and prefetching | 270-340 | 540-600 | 550-620 |

That is 1.4 and 1.8 times cheaper, not the several times that we wanted. The audit's own work was under 5%.

**The stale return was mostly the JIT.** The benchmark gave half a microsecond where the scenario seemed to take five. A recording showed
some forty deoptimisations within 0.4 s of the heal: a backlog brings the first edits of three steps, the first long lists of operations
and the first remembered counts, so the whole path fell back to slow code. The worker now compiles untaken branches too (`PerMethodTrapLimit=0`),
and `Branch` loads `RecentInserts` early, which was the last cause. We did not measure these apart from the new parser. A program with one client
would not notice; one with many may want the same flags.

**A large frame was handled in one go.** Sockets were read 16 KiB at a time, but a frame counts only once it is whole. `Turns` now cuts it
between messages and stops the socket meanwhile. It is in the transport, because replay's `Gate` needs a frame handled when the call returns. The first
version went on through the loop's tasks, which get 1 ms a turn and include every client's sends. It now uses a timer, which runs once a turn.
That was reasoned, not shown: the two hot runs that raised the suspicion were beside other work, and a repeat was fine.

| `stale.json`, the return | The load tool's lag at p99, ms | Worst live p99, ms |
|---|---|---|
| Before, on an idle 32-core machine | 154 | 280 |
| With the parser, flags and turns, on all 32 cores | | 98 |
| Before, on eight crowded cores | 188 | 420 |
| With the parser, flags and turns, there | 69 | 242 |
| With everything, there | 328, 139 | 815, 386 |
| Shorter runs by turns: with the timer and prefetching | 49, 61 | 223, 269 |
| The same, without those two | 62, 40 | 267, 196 |

The eight cores are full during a return. The two bad runs made us try the last two rows, which show no difference.

**A hot conversation waits for memory.** An edit follows about ten pointers, and 300 clients' places of typing do not fit in any cache.
Finding the message alone was 21% of the benchmark and 31% of a real run.

| Tried | Result |
|---|---|
| `Prefetch`: one step along every change's pointers at a time | 10-20% alone, and perhaps 10% worse for a stale return. We dropped it once. |
| `MessageTable` for the hash map | Nothing alone in a real run. The misses moved to the next pointer. |
| `Styles` for a column of references | Little time alone. A document of a million edits shrank from 17.1 to 9.9 MB with uncompressed references. |
| All three | 30%. Kept. |
| Prefetching every line of a leaf | Nothing. |
| Shenandoah with huge pages | Within the noise. |
| Queueing edits to messages that nobody has read | Not built. The load tool would time a delivery that had not been applied. |

With 300 clients on two domains at 6,000 keystrokes/s, the load tool took 4.0-4.3 cores before, 3.2-3.4 with the parser, and 2.3-2.6 with everything.

A full `hot.json --rate 5` before `Styles` had its worker stall for seconds in the second minute. By our estimate its documents took 6.7 GB of the 8 GiB
that the collector aimed for. A busy worker may now start with 16 GiB. There was no collector's log, so that cause is a guess.

`ClientListener.received(Update)` still builds the protobuf message unless it is overridden, so that existing recorders miss nothing.
