# 2.8: Invitations to many domains ended nodes

**Found by** the API and federation testers. 45,000 addresses of as many domains, and then single invitations, filled the heap.

**Cause.** The cache kept the last 256 lists of member domains whatever their size, and no weight counted a list. Past members stay in it, so the limit on participants did not bound it.

**Fix.** Only small lists are shared. A list counts towards its copy's weight, and a heavy copy is written early so that it can leave memory. From log format 3 on, a conversation takes no
65,537th domain; that is above the limit on participants, and removals always pass. Changes of participants are paced by the list's length.

**Test.** `ManyMembersTest`. **Cost.** The new limit.
