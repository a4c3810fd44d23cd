# Two copies of zstd

## The problem

In each of three starts of 600 nodes, one died a second or two after it began to listen, with
`malloc(): unsorted double linked list corrupted`. Hundreds of earlier starts had been clean.

We first blamed the new thread for TLS handshakes, and undid it. The third crash followed. With the start-up rehearsal back at normal priority,
three further starts had none, although one of them was cut short after 15 s.

## The likely cause

On Java 22 and later, zstd-jni finds its 41 functions one by one with `SymbolLookup.loaderLookup()`, which searches every library that the class loader has
loaded. RocksDB's library exports all of them too. A node loaded RocksDB when it opened its store, just after it began to listen. At low priority, the rehearsal
could then be halfway through that list.

The two builds are the same version, but their decompression contexts differ in size by 16 bytes. A small program that mixed them worked for five
cuts of the list, and hung at the one that makes the context with zstd-jni and uses it with RocksDB's functions. We did not reproduce the crash in a node.

## Options

| Option | Outcome |
|---|---|
| The rehearsal at normal priority | Only makes the overlap rarer. |
| Start the rehearsal once the node is built | Not enough: the store opens later. |
| Bind zstd first, on the main thread | Adds 300 ms to each start. |
| **Load RocksDB first** | A node needs it anyway. Every function then comes from whichever library is searched first. Chosen. |

The fix has not been through a start of 600 nodes. `LibraryOrderTest` reads the order from the log of a JVM that starts a node, and fails without the fix. It does not show the crash.
