# Building and launching

## Orphans

The demo, the load tool and the tests start up to 90 JVMs, and pause some with SIGSTOP. None may
outlive its launcher.

| Way | Why not |
|---|---|
| A shutdown hook | Does not run after SIGKILL, which is how a test runner ends a hung test. |
| Each child exits when its standard input closes | A paused child reads nothing. |
| `prctl(PR_SET_PDEATHSIG)` | Fires when the starting *thread* ends, and the load tool starts nodes from short-lived threads. |

These were reasoned about, not built. Instead one `sh` reads the current list of children from a pipe,
and kills them when the pipe closes. It takes 1.7 MB. `UpTest` pauses a node, kills the launcher with
SIGKILL and waits for every child to go.

## One folder for each build

Running from the modules' `target` folders would let a rebuild overwrite jars under running nodes,
which load classes lazily. So `./lattice` hashes the sources and installs each build in a folder of
its own, laid out as the package is. The checkout and the package then share one start script and one
set of JVM options. With nothing changed, `./lattice --version` took 0.27 s before the subcommands
were added.

Two first attempts wasted disk. Each build copied RocksDB's 17 MB library, which is now stored once
by its hash. And the archive was 143 MB, because RocksDB's default jar holds every platform's library.

## The guide is a test

`GuideTest` takes the shell blocks out of docs/operations.md and runs them on the packaged archive,
for two organisations and a relay: nine folders standing for machines, each with its own loopback
address, and real TLS throughout. It ends with typing across the two domains. It rewrites paths and
ports, and has stand-ins for `sudo`, `useradd`, `chown`, `scp` and `systemctl`. So the units' commands
run, but file ownership and systemd's sandbox are not tested.

## Backups go through the admin API

The first plan was a hard-linked checkpoint of the store, made on the node. A stream of rows over
HTTP can be taken from any machine, needs no spare disk on the node, and is the format that
rebuilding a node uses already. A restore fills a side folder and swaps it in only when the whole
file has passed its checksums, so a bad file costs nothing.
