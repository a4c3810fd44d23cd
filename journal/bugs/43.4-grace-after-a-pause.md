# 43.4: After a domain's pause, a socket was `live` on the host's word from before it

**Found by** the core tester, a model. All three nodes were paused for 16 s with their link down, and a socket that then resumed was `live` for 2.5 s.

**Cause.** A new leader's predecessor is believed for 3 s, so that a failover raises no notice. That grace began at the new leader's first note, however old the last one was.

**Fix.** It begins no later than when the last note went stale.

**Not chosen.** No grace at all after a stale note. An ordinary failover can outlast a note by a moment.

**Test.** `CopyStateTest.aHostsWordFromBeforeALongTimeWithoutALeaderGetsNoGrace`, and `7bc1dc8d:finds/record/resume_after_a_domains_pause_is_live.py`.
