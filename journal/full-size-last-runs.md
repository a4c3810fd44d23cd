# The last full-size runs of 0.6.0

**The questions,** none of which one machine can answer:

1. Does the giant hold 150 ms in `peak` and in `after`, now that slow nodes are judged and left differently? How long is the wait when a node is lost?
2. Do the backfill's first seconds still delay live typists?
3. Do full one-core leaders of the federation now catch up by their deadlines?

There were 193 core-hours for all three, and the whole federation costs 360 to 505. So the third can be asked only of a part of it.
