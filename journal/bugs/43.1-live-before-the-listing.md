# 43.1: After an outage, copies said `live` before the host had listed what they missed

**Found by** the core tester, a model, in its record of a random load: 12 of 111 returns to `live` lacked old versions.

**Cause.** A follower took a position from the host for the end of its listing. The listing's first page is paced, and a live packet with a position overtook it whenever pastes kept the pace busy.

**Fix.** A position that comes before any page means that the listing is under way. Hosts of every release send a last page, even an empty one.

**What failed.** Two simulated copies of the tester's story, with pastes at five link speeds, never made the position overtake. The test has a scripted host send the packets in that order.

**Test.** `LateListingTest`, and `7bc1dc8d:finds/record/copy_says_live_before_its_host_has_listed.py`.

**Cost.** After a change of leader at a busy host, copies can say `catching_up` until that page comes.
