# 14.1: A backdated revocation misses edits whose key time lagged

**Found by** the tester of the federation's fixes, a model. Two domains made keys a day before they first started, and no clock was wrong. An author's keys were revoked since an hour before his edit,
and `verify` called the export intact. Release 0.2.0 fails it, rightly.

**Cause.** The fix of [1.16](bug-1.16-key-times-ahead.md). Proven time counts from a key's issue, and only while nodes run, so the entry's key time was a day old.

**Open.** No fix was tried. A node that starts a day late and two whose clocks are a day ahead see the same, so believing the clocks brings 1.16 back.
That was judged the worse bug: there honest history never verifies again.

**Test.** `finds/operator/backdated_revocation_misses_lagging_key_times.py`, with a lag of 100 s.
