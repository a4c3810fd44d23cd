# 41.4: An answer that the relay held through an outage made a copy `live`

**Found by** the tester of the fixes to reads, an independent model, first under random load. It follows [28.3](28.1-live-as-a-link-heals.md).

**How it showed.** The relay held a host's frames for 7 s, and someone posted, while a question to the host was in flight. As the link healed, a socket heard `live` before the post came.

**Cause.** While a host lists its changes, any answer about a conversation confirmed the copy. That included the held answer to a want from before the outage, which knew nothing of the post.

**Fix.** `HostSubscription` notes the last want that was sent while the connection was silent. Only the answer to a later one confirms a copy.

**Test.** `HeldAnswerTest`, and `7bc1dc8d:finds/record/stream_says_live_on_a_held_answer.py`. A first form of the test, with five rounds and one length of outage, did not show the bug.

**Cost.** A copy that was asked about during an outage stays `catching_up` until it is asked about again, or the host has listed all its changes. Nothing changes on a keystroke's path.
