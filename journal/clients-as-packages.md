# The clients as packages, and a tested upgrade

The Java client worked only beside the server's jars, and the TypeScript one only under a bundler that
read its source: Node cannot follow imports without extensions.

## Java

The client uses four of our modules, and through them RocksDB, Bouncy Castle, the Corretto provider,
zstd, BoringSSL for five platforms and a TOML parser. It calls none of them.

| Option | For | Against |
|---|---|---|
| Split `platform`, `network` and `protocol` into halves | The compiler keeps the line | Three more modules, with packages split between them or renamed under users' programs |
| One shaded jar | One file | Sources and Javadoc need merging by hand, and it clashes with the modules in one program |
| Mark the server's libraries optional | The usual Maven way | Every server module must list them again |
| **Exclude them in the client's pom** | No code moves, and the client's own tests run without them | Unused server classes stay in our jars, under 1 MB |

A program now fetches 29 jars and 13 MB.

I expected exclusions to act only on the client's users. Maven keeps one path to each module, the nearest,
and the `lattice` command reached `network` through the client first. The server lost its TOML parser, which failed
at once, and BoringSSL. So `simulation` and `load` name `protocol` and `network` themselves. The server's jars were then
the same as before.

The example is built with an empty local repository. With the user's own, Maven would keep the first 0.2.0 that it
saw and test that for ever. The empty one also shows exactly what a user fetches.

## TypeScript

`tsc` alone keeps the imports without extensions, in the types too, where `skipLibCheck` turns them silently
into `any`. Adding extensions means touching every import. tsdown writes one module (99 kB) and one file of types in one call. Its later
releases need Node 22, so we stay on 0.21. The example compiles under `NodeNext` without `skipLibCheck`.

## The upgrade

The earlier fixture had one node, and its peer stayed away, so no held edit was ever delivered and no cursor used.
The new one has two domains in mid-outage, and a backup whose held edit was saved later, which must not be applied twice.

The guide said to upgrade one node at a time. The two releases apply one log differently, and a warning in the changelog
would not stop a script that follows the old guide. So siblings' protocol has a new number, and unlike nodes do not connect.
Unpacking over the old folder would put both releases' jars on the class path, so `bin/lattice` refuses that too.
