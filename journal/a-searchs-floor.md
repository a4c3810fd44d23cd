# A search's floor

## The problem

Forty people who search without a pause had [a p99 of 484 ms](one-index-for-inbox-and-search.md) at 5,000 conversations each. The goal is 200 ms at 50,000. **It is still missed, and so is the first page after a restart.**

All figures are from `SearchBenchmark -Dnodes=1`, with both domains, the relay and the clients on three cores of a busy machine. The same code's CPU time varied by half between runs. None is from a quiet machine.
"After" is 5674daf8, and "before" is the same without the changes below.

## Where the time goes

People who never pause wait for 40 answers each, so only the cost of one matters. At 50,000 it was about 20 ms of CPU:

| Part | Share of the threads' samples | Why |
|---|---|---|
| Loading, checking and summarising the 50 results | 43% | Rare words are in long texts, which are played from their history. |
| Lucene | 32% | A rare word has no rare run of three, so positions are read throughout the inbox. |
| The loop | 18% | Conversations that are being typed in, their status, and JSON. |

The collector adds a seventh. With 2.4 cores to use, 20 ms give a mean of 330 ms, and the best that we saw, 13 ms, gives 220. A p99 is about 1.45 times that.
**So this design needs four to six cores for the goal, by calculation.** Searches may have half of the loop, which may then be the limit. To go lower, a result must be shown without loading its conversation, and the index would become a source of answers.

## What each change gains

| Change | By itself |
|---|---|
| The segments are walked together, by rank (`SegmentWalk`) | With Lucene alone, a plain page takes 0.05 ms for 0.45, and the median search 1.1 ms for 2.0. **The mean, 3.5 ms, hardly moved.** |
| One slot for each cached block, in place of Guava's cache | That cache was a twelfth of the search threads' samples. Timed alone, the gain is 3-18% of Lucene's time, which is within the noise. |
| No seeks for mentions in a document without attributes | They were 15% of the loop's samples, and 6% of the search threads'. Formatted documents gain nothing. |
| No job for a thread when there is nothing to draft | Not timed alone. |
| Ten searches begin at a time (`SearchLine`) | Six rows each, by turns in one process: the median p99 went from 415 to 368 ms. The ranges are 355-480 and 314-857. |
| The drill at a start lists an inbox | The first page 5 s after a restart: 163-279 ms before, and 107-206 after. Nothing for one at once. |

| Median; p99, in ms | 5,000, before | 5,000, after | 50,000, before | 50,000, after |
|---|---|---|---|---|
| One person | 16; 43 | 8; 26 | 21-31; 67-82 | 20; 59 |
| Forty, about once a second each | 16; 57 | 10; 37 | 24-26; 81 | 24; 59 |
| Forty without a pause | 274; 486 | 165; 278 | 300-453; 488-3,787 | 211-356; 314-1,012 |
| The same for two letters | 255; 727 | 172; 274 | 259-326; 483-826 | 213; 438 |
| The first page as soon as a restarted node serves | 564, 631 | 576, 625 | 1,090-1,522 | 1,128-1,370 |

The ranges without a pause are of 6 and 11 rows of 10 or 12 s, and the other cells of one or two. Typists' p99 was at most 46 ms after the changes.
The pair at 5,000 flatters them: only "after" ran in the JVM that had been filled, and so was warm. **The closest pair at 50,000, of four rows each, showed no clear gain:** 300-362 ms at the median before, and 273-356 after.

## A larger crowd

A search ends its page after 500 ms, counted from its arrival. One that has waited so long drafts 50 results, gives one, and is asked again.
With 160 people at 5,000 that feeds itself: an answer cost 65-88 ms of CPU, and half were unfinished after 8 s, both before and after. It is probably also what the p99s over 500 ms are.
Counting from the search's turn in the line gave 12-13 ms, five times as many answers, none unfinished, and a p99 of 1.2 s. [It is in the product now](bugs/R7-a-crowds-searches-starved.md).

## The first page after a restart

Until the index has been compared with the store, which took one to three seconds, a page reads the row of each of the account's conversations. That was 1.03 of 1.12 s at 50,000, in a cold JVM. Even at 3 µs a row it would miss the goal.
About 200 classes are also loaded meanwhile. We built neither cure. A mark that vouches for the index is a new stored row, and asking a sibling is a new path for answers.

Once the node is warm, the first page has a median of 4 ms and a p99 of 16 at 5,000, while other accounts list 300 a second. At 50,000, among 100,000 accounts, it had 20 and 130 before the changes, and 27 and 153 after, in a JVM that was 20 s old.

## Wrong guesses

- I expected the walk by rank to save most of Lucene's time. The mean is set by words with fewer than 50 matches, for which every segment is read anyway.
- Its first version put deleted entries through the heap, and doubled the time for two letters.
- I took the long tail for queueing at each step. The line gained only a ninth.
- Runs of four letters would thin the candidates. They were not built, since Lucene is only a third, and indexing would cost more.
