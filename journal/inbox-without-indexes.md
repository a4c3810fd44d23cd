# Typing pays nothing for the inbox

## The problem

An inbox needs recency, unread counts and search, for accounts in up to 30,000 conversations. Indexes
kept up to date would cost each keystroke a write for every local participant, on a node that has about
50 µs for it. Most followed history is also unchecked until someone reads it, so it may not be indexed.

## Choices

**Recency is sorted in memory, for accounts that ask.** The first list reads a row for each conversation:
530 to 730 ms for 30,000, in steps. Later ones take 7 to 20 ms. A keystroke puts its conversation in one
map, which is spread over accounts once a second, and only while some inbox is in use.

**Unread comes from the items' stamps.** Counting from history grows with the keystrokes since the last
visit. Stamps give the messages that hold others' live text after a version with no history at all. They
do not see deletions or formatting, so those leave a conversation read.

**Private replies have an index**, because the app asks for them at every opening, and it is written only
when `parent` is set.

**Search reads documents, and leaves a filter.** For a word that none of 30,000 conversations has:

| | First search | Later ones |
|---|---|---|
| Reading every document | 7,300 ms | 870 ms, with all 30,000 documents kept in the node's cache |
| With a trigram Bloom filter for each, left by the first search | 9,000 to over 10,000 ms | 210 to 300 ms, loading none |

A filter is stamped with the history hash, so a change invalidates it without a write. It can only rule a
conversation out: access and matches always come from the checked document. An inverted index was not
tried: it would not find parts of words, and must be updated as people type.

We expected filters to make it
quick after a restart, but the one restart that we timed, a kill seconds after the filters were written,
took 9,000 ms again. The likely cause is that the store has no write-ahead log, and they are not in ours.

We blamed the slow first search on signatures. A profile gave them 5%, RocksDB 44%, and folding each filter
bit by bit 13%. With filters folded by words, and a quieter machine, it took 3,600 ms. The rest is three or
four store calls for each conversation, so the work was moved instead: listing an inbox of 500 or more starts
making its filters, on a fifth of the loop. A search a minute later took 230 ms. Making filters for every
conversation that goes quiet was rejected, since it would check all the followed history that nobody reads.

The table's figures are from `ApiBenchmark`, on a machine with a load average of 40 to 80. The first row had three
cores for all the processes.
