# Both targets and the backfill, after the first fixes

## The questions

1. In the giant, what does each part of an incident's `saved` take, and what do the nodes' threads do at full size? Flight recordings of a scaled copy may mislead, since each node there has a third of the sockets.
2. What do a gentler gathering rule, prepared hand-overs and cheaper sockets each change in the giant, plain and with pages?
3. Do a home for each node, threads' priorities or shorter waits shorten the tail? Six settings take turns in one run, so that all meet the same hosts.
4. Does the whole `federation.json` hold 150 ms and 3 ms of CPU, and what do those who never left meet while 150 domains return?
5. With heaps of the right size in the stand-ins, what bounds the whole backfill?

One machine has under a fifth of the cores that any of these keeps busy.
