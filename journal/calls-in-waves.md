# Calls in waves

## The problem

At full size, 150,000 pages took 268 s to connect against 26 for plain clients. [An earlier profile](what-a-page-costs.md) was flat, and we put a page's 25 ms down to the
450 messages that its calls cause between threads and nodes.

## What was built

While 32 or more reads and read marks are under way at a node, new ones begin together, every 4 to 32 ms (`Waves`). One shard gathers all the lists of a wave, so its questions share their writes and barriers.
