# The code, read against what it relies on

The simulation models disks and networks as we believe them to be, so it cannot find a wrong belief. This was a
separate reading of the code at each boundary. MicroRaft 0.9, Netty 4.2.21 and RocksDB's Java
API were read from their source jars. The rows on Linux, RocksDB's native side and browsers rest on what we know of
them, not on a source opened for this.

## Mismatches

| Where | We assumed | In fact | Now |
|---|---|---|---|
| A failed `fdatasync` | Reopening the log and syncing it makes what we read durable | Linux marks the pages clean. They read back, and the next sync succeeds without writing them | Recovery writes the log's last file again |
| The certificate for users | Netty refuses a key that is not the certificate's | It builds the context without comparing them | The pair is checked, and the earlier one stays in force |
| IndexedDB | A strict write stays until the user clears it | Storage is "best effort", and may be evicted when space is short | The app asks for persistence once typing has waited 3 s |

**The failed sync lost a committed entry** once the simulated disk behaved that way: a lone node acknowledged it, lost
power, and came back without it (`StorageFaultTest`). With three nodes it would have silently left one copy instead of two. Stopping
the process does not help, since the page cache outlives it. Dropping the tail would be safe with siblings, but a lone node
cannot tell which records were acknowledged. Writing it again costs at most one file, about 4 MB, at a start.

**The certificate** is renewed by copying two files, so a reload could fall between them, and one wrong file was never
reported. Our first check refused good EC keys: with BouncyCastle on the class path, Netty returns its kind of key.

**Persistence** is not asked for at sign-in, because Firefox puts the question to the user. A browser may refuse.

## What held

| Library | Checked |
|---|---|
| MicroRaft | A follower commits only up to the last entry of the request, so partial batches are safe. It answers a request below its commit index with that index and ignores the entries; `Feed` recovers from the next refusal. It truncates a batch to its capacity, and reports only what it took. |
| | A leader counts its own `flushedLogIndex`, and commits only entries of its own term. A granted vote is in `NodeState` before `Parts.send` lets the answer go. |
| RocksDB | With no write-ahead log, a crash keeps whole flushed memtables of the one column family, which is a prefix of the batches. The log is cut only up to a mark that was written before a flush that has finished. Iterators' status is checked, and the upper bound outlives its iterator. |
| Netty | Writes stop at `isWritable` and resume on its change. The handshake removes the HTTP aggregator. After a bad frame the decoder discards its input, and leaves the close to us. |
| WebSocket | Lengths take the shortest form, a pong answers the latest ping, and nothing follows a close. |
| TLS | Clients check host names. Servers check a peer's chain again after a resumed handshake, and every 30 s. |
| Browser | Each write commits without waiting for a reply. A tab's deltas pass to another only through its Web Lock. |

## Seen, and left

- RocksDB blocks a writer when compaction falls far behind, and its threads run at the lowest priority. That would
  stall the loop of a saturated node until they catch up. We have not seen it happen.

## The manual's caveats

Each warning and option in docs/ was read again for a wrong result, a loss or a leak under default settings. Three were:
[open connections of an ended token](ending-tokens.md), eviction, and the claim that a bad key file leaves the earlier one
in force. Backups and exports are written with mode 0600. The rest need an operator's override, a restore, two bad disks or
a dishonest host, and [promises.md](../docs/promises.md#beyond-them) lists them.
