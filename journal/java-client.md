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
