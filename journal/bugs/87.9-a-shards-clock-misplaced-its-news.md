# 87.9: A slow clock at a shard's leader sorted its news too low

**Found by** the tester of records, a model. In another domain's inbox, a conversation that had just changed stayed below an older one. A fast clock put old news on top after an outage.

**Cause.** A follower places an entry by its age on the host's clock. In a split domain, entries have the time of their shard's leader, and frames that of the home's.

**Fix.** From format 5, a shard tells the home its clock with each batch. If the two differ by 250 ms or more, the packet says so for each conversation, and the follower allows for it. A follower of 0.4.0 ignores that.
Dating entries by the home's clock lost: there may be several homes, and those times are signed.

**Test.** `ShardsClocksTest`, and `slow_clock_at_a_shard_keeps_news_from_the_top_of_inboxes` among the system tests.

**Cost.** Eight bytes in each batch to a home. An entry that is sent only after its clock was corrected, or its leader replaced, is still placed by the wrong time that it shows.
