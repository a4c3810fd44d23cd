# One index for the inbox and for search

## The problem

[Without indexes](inbox-without-indexes.md), an account in 50,000 conversations waited 0.9 s for its first page, 11 s for its first search, and 20 to 36 s for two letters, all on the loop.
Sorted inboxes shared 200,000 places, so five such accounts pushed each other out.

## The roofline

| Work | Costs | So |
|---|---|---|
| An edit, on the loop | 27 µs | The index may add a look-up and one small object, but nothing for each participant. |
| Indexing | 400 ns and 2 bytes a character, for the whole conversation each time | After each of 50,000 edits/s, 2,500 characters would take 50 cores. After each 300 keystrokes they take a sixth of one, or 3 µs a keystroke. |
| Finding 51 of 50,000 | 2 to 5 ms of a search thread | |
| Making a page of 50 | About 4 ms of the loop, nearly a third of it in RocksDB | This is now the limit. Searches may have half of the loop. |

Lucene's own work on each token is nearly all of the 400 ns. Folding was 12.

## What was built

One Lucene entry for each conversation has its rank, this domain's participants and its text. Segments are sorted by rank, so a page ends the search in each. The inbox is the query without words.

- **Changes wait in memory** (`Recents`) until 15 s after the typing, longer for a large document. They are filed by account if there are at most 64, and each listing looks through the crowded ones. So an answer still has the latest commit.
- **The indexer reads only the store**, on one low-priority thread for the node. It checks no signature, so followed history stays unchecked until it is shown. A host that forges history can hide its own conversation from a search, which it could by deleting the text.
- **No mark says that an index is good.** Each opening compares every row with its entry. That one rule covers a crash, a restore, a rebuild, a split and a stay on 0.3.0. Until it ends, places come from the rows, off the loop.
- **`partial`** is only for an account with over 5,000 unindexed conversations in a shard. Fewer are read.

## Options

The figures here are from a busy machine, on the benchmark's text.

| Option | Result |
|---|---|
| Runs of three without positions, as the filters had | A rare word has no rare part. For an account in 50,000, a page would read 1,400 conversations in vain on average, and 14,700 at p99. Counted, not built. |
| Whole words, and a scan of the dictionary for parts | Not built. A sixth of the tokens, but two letters expand to a large part of the dictionary, and Chinese has no words. |
| A row for each participant, sorted by recency | Not built: 20,000 writes for each burst of typing in a crowd. |
| Trusting a log index in Lucene's commit | Not built. Rows are written out of order, and restores and overrides reuse indexes. |
| Mapped files | Not built. A page fault keeps its thread from a safepoint, and so holds up the loop. Lucene checks nothing as it reads, and the inbox now depends on it. |
| Checked blocks, read from the kernel each time | 55% of the search thread was `pread`. A cache of checked blocks took that out of the profile. |
| Reading changed conversations on the loop | With 200 of them, folding and matching were a third of the loop's samples. Each version is now folded once, off the loop, for all who search. |
| Folding ASCII by hand, and the rest by ICU | Still 21% of the loop, since each accent called ICU. With a table of single characters, and the row above, it is 4%. |

The last three were timed only together, and at different sizes: 40 people without a pause went from 16 searches a second at 20,000 to 83 at 10,000.

## Results

[Performance](figures-of-earlier-releases.md#inbox-and-search) has the method. These are single runs by turns, of 10 s a row, with `-Dnodes=1` and seeds 811 and 812. Both domains, a relay without delay and the clients shared **four cores of a busy machine**.
"Before" is commit 2edeea58, the last without the index, and "now" is cd98188d. Times are the median and the p99, in ms.

| | 5,000, before | 5,000, now | 50,000, before | 50,000, now |
|---|---|---|---|---|
| First page, while others list 300 a second | 10; 97 | 15; 29 | 2,692; 3,157 | 15; 34 |
| One person searches | 132; 1,272 | 13; 41 | 8,908, the slower of two | 20; 91 |
| 40 search at one node, each about once a second | 4,805; 13,359 | 16; 60 | Not measured | 41; 200 |
| The same without a pause | 9,329; 13,600 | 340; 911 | Not measured | 455; 2,109 |
| The same for two letters | 7,484; 10,128 | 277; 744 | Not measured | 303; 833 |
| First pages as soon as a restarted node serves, 1 s apart | 313, 172, 128 | 627, 83, 52 | Not measured | 1,196, 792, 78 |
| The index | | 59 MB | | 607 MB |

The goals are 100 ms for the first page, and a p99 of 200 ms with 40 people searching. **Forty who never pause miss it**, since the node answered only 60 to 140 searches a second. **So does the first page just after a restart.**
Searches now make their summaries off the loop. One run of 9e5780a7 at 5,000, on three cores, had 231; 484 for forty who never pause.
A search that was unfinished when its row ended counts by its age: half of them with 40 people before, and at most 3% now.
Typists' p99 was 15 to 26 ms with the index, but for one unexplained 317 ms at 5,000, in the third row. What indexing costs at the peak of typing has been worked out, and not measured.

## Wrong guesses

- I allowed both sizes 330 s on a quiet machine, with three nodes a domain. Both builds ran out of time before anything was printed, so there are no such figures. With one node, filling the larger takes 150 s and indexing 124 s more.
- I took the simulation's documents to be tiny. Indexing its pastes on every node was 66% of the samples of random runs. It now indexes only small ones, and has 28%.
- A crowded conversation first counted its whole list of participants against `Recents`. Thirteen would have filled it, and everything would then have been indexed without waiting.

## Second look: summaries off the loop

A search's threads now load, check and summarise its conversations (`Drafts`). They use a *twin*: a ledger on the same store that only reads, so access and read marks are still decided by one piece of code.
The loop keeps a result only if the conversation has the same hash and nothing held. Large, unstored and long unchecked ones, and private replies, stay on the loop. So does a plain inbox, whose documents are worth keeping, unless the store is [read ahead](reading-ahead.md).

One run at 5,000, with everything on three cores and two search threads: 40 people without a pause got 164 answers a second, with a median of 231 ms and a p99 of 484. The earlier run, on four cores, had 340 and 911.
The loop had 146 of the profile's samples, and the search threads 910, of which Lucene took 55% and the drafts 37%. So the limit is now cores, and searches were then given all but one. **A pair of runs at 50,000 ran out of time while indexing**, so the goal is not shown to be met.

The first page after a restart is unchanged. It took 435 ms for an account in only 500 conversations: the JVM loaded over 700 classes meanwhile, and the link to the host was still being opened. The next, a second later, took 78.
A mark that lets a node trust its index would shorten only the large accounts' part of the wait, and was not built.

## What it costs, and what is left

- A long conversation that gets a few keys now and then is indexed whole each time. While the loop is over 30% busy, a shard's indexer rests three quarters of the time, and what waits is merged. An entry for each message would need a join for words in different messages.
- The moved half of a split, and a rebuilt copy without its old index, index all their text again. Each node indexes for itself.
- `unread=true` still reads a mark for each conversation, though off the loop.
- It has not been timed with an index larger than memory.
