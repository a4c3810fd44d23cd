# 82.18: Downloads and uploads were cut below every limit

**Found by** the overload tester. Of 300 downloads through a node without a copy, 250 or more were reset. Of 100 uploads from one address, 45 got no answer.

**Cause.** Each passed-on call had its own window, but all shared a channel that drops messages past 32 MiB. An upload counted against its address until it was answered, and shedding it closed the connection.

**Fix.** All tunnels to one address share a window of 8 MiB, in turns. What waits for it counts against its reader's memory, or the heap would have taken the channel's place. An upload is not read on until its account is known, and counts against that, also at a node that passes it on. One that must still be shed gets 503.

**Test.** `TunnelTest.manyTunnelsShareOneWindowAndNoneWaitsForATick`, `downloads_through_a_node_without_a_copy_are_reset.py` and `uploads_from_one_address_are_cut_without_an_answer.py`.

**Cost.** A few counters for each tunnel's packet, and three more tasks for each piece of a passed-on body. Passed-on requests that wait are still shared out by address, and get 503 past that share.
