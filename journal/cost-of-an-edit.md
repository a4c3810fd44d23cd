# What an edit costs every node

## The problem

Every node applies every edit of its domain on one thread. In `surge.json` a follower's loop spent 58 µs on each
delta, where the floor allowed 3 µs for applying it. Of the loop's Java samples, applying rounds was 54% and writing books 14%.
With the focus on the largest domain they were 57% and 17%. No method had more than 8%.

`LedgerBenchmark` replays such a log on one thread: 4,000 conversations, 5,000 typists, 300 edits a round. Its profile has
the same shape. The commonest samples are first reads of an object, so the cost is cache misses, and not instructions.
Two JVMs in a row differed by 40% on our virtual machines, so the variants below ran by turns in one JVM, each in its own
class loader, 11 passes each.

## Changes, each on top of the last

| Change | µs an edit, median | Bytes allocated |
|---|---|---|
| Before | 10.8 | 7,760 |
| The tail is a chain that keeps each segment's logged bytes, and a book keeps its last hashes (`Tail`, `LastHashes`) | 10.1 | 6,860 |
| A book keeps its domain's last deltas, and the leader says whether a segment has any (`LastOwnDeltas`) | 9.8 | 6,120 |
| A round's books are looked up together, with no map of its own | 9.4 | 5,970 |
| A Merkle path is climbed in one buffer | 9.1 | 5,920 |
| Blocks are joined on the thread that encodes documents (`BlockBuilder`) | 9.9, of which about 2 on that thread | 6,130 |
| Keystrokes are compressed without entropy coding. Blocks take 97 bytes an entry either way. | 9.2, of which about 2 | 6,130 |

The last two rows also encode documents, which the others left out, so they overstate the total. A second series, of the
first and the last row alone, gave 11.3 and 10.5 µs, of which 2.3 aside. So the loop has about 30% less to do, and the
process 7-15% less. Single steps are within the noise; the bytes are exact.

Unmeasured, because each is smaller than the noise: a view is reached through its book (a look-up of 2-3% in the focused
profile), a remembered base hash spares a look-up of the author's role (1%), and lanes' retry timers ring together.

## On real processes

Four domains of three nodes on two 8-core machines, 2,000 typists in 1,600 conversations, 10,000 edits/s for 30 s. One run each.

| | Before | After |
|---|---|---|
| Java samples on a follower's loop | 1,261 and 1,275 | 1,031 and 1,070 |
| On its other thread | 17 and 22 | 114 and 130 |
| On the leader's loop | 1,835 | 1,697 |
| Writing books, of a follower's loop | about 14% | 3% |
| Rounds of the busiest leader | 2,839 | 3,277 |
| All nodes' cores | 7.19 | 7.15 |
| Keystroke to remote screen, p50 and p99 | 93 and 163 ms | 87 and 147 ms |

**We expected less CPU, and got none.** The gap between rounds follows the commit time and the leader's idle share, so
the time saved seems to have gone into more rounds. The p99 proves little: an earlier pair, with only the first four
changes, gave 209 and 167 ms, and the same 7.3 cores on both sides.

## Losers

| Option | Outcome |
|---|---|
| Prefetching each book's document, 32 commands at a time, as the client does | 10.8 µs against 10.5. Dropped. |
| No compression under 16 KB | No quicker than leaving out entropy coding, and 139 bytes an entry instead of 97. |
| Parsing a round without copies | Not built. It is 2-3% of applying, and one kept hash would hold a log entry of 2 MB in memory. |
| Merging each segment into an open block at once | Not built. It would keep a seventh of the bytes, but one forged entry would then take the signatures of the good ones before it. |
| Deciding a hold from the document | Not built. Two nodes of three have no document, and all must decide alike. |
| Store writes on another thread | Not built. They are about 2%, and their order is what makes a crash safe. |

## Signatures

| Ed25519, 200 keys in turn | Check | Sign |
|---|---|---|
| **Corretto 2.5.0, which we use** | 34.6 µs | 8.9 µs |
| BouncyCastle 1.87 | 73.7 | 52.2 |
| The JDK | 559 | 667 |

We did not try libsodium. Each key already keeps its initialised `Signature`, so there is no cheaper call.

We counted the checks with the focus on the largest domain, at 0.4 of its typing and one core a node. The stand-ins were
short of processors, so that run's delays mean nothing, and they probably signed less often than real domains would.
For 5,520 versions a second, the leader made 490 checks and the followers 1,840 and 1,600: about 6% of each follower's core.
We did not count the hits in the cache of good roots.

**Sharing verdicts between the followers was not built.** It could save each of them half of that at most, for a message and
a wait in each round. Their loops were 45% busy and the leader's 61%, so it would not raise what the domain can carry.

## Documents of an earlier format

A host needs its document to apply an edit, and cannot put that off. Rebuilding one of 500,000 versions took 1.6 s, on
every node at once. Rebuilding in steps would need each node to finish before the leader takes an edit. Instead a node
rebuilds every hosted document of 4,096 versions or more as it first starts, before it serves (`OutdatedDocuments`).

## What is left

On a follower no function of ours has more than 3% of the loop: the largest is the look-up of a book. An edit follows
some dozens of pointers that have left the cache. Reaching 3 µs would take a conversation's hot state in a few flat arrays.

## To repeat it

With JDK 25 as `JAVA_HOME`, after any `./lattice` command has made the build:

    mvn -q -pl domain -am test-compile
    options=node/src/main/resources/org/lattice/node/launch
    "$JAVA_HOME/bin/java" @$options/server.options @$options/node.options -Xms3g -Xmx3g \
      -cp "domain/target/test-classes:target/current/lib/*" org.lattice.domain.ledger.LedgerBenchmark
