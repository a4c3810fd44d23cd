# An erasure's key was dropped by release 0.6.0, and its answer got lost

**Found by** a tester (a model) of the fix to 151.4, on real processes.

**How it showed.** An upgraded domain erased messages at a host on 0.6.0. That was done, but the call got 503, and a message that was saved three seconds later went too. A member in the middle of its upgrade also got 503. And reading an erasure's state at a `version` got 400.

**Cause.** A host's report repeats the request, and a member finds its callers by that. The fix had given each request a `key`, and 0.6.0 discards fields that it does not know from a packet. So the report matched nobody, and the question was repeated for eight seconds. The read's route did not list its new parameter.

**Fix.** A report without a key answers all who asked the same under any key. One with a key answers only its own callers, since another key may stand for a later version. A domain sends no key until its own upgrade is finished, since its leader may be old. No other field that is new in 0.7.0 is in a message that a peer repeats.

Ignoring the key in every report lost: a second call would have been told that it was done by the first one's answer.

**Tests.** The system cases `erasure_at_a_host_on_the_last_release_gets_503`, `erasure_from_a_half_upgraded_member_gets_503` and `reading_an_erasure_at_a_version_gets_400`, which failed before.

**Cost.** An `Idempotency-Key` needs the finished upgrade of the caller's domain too.
