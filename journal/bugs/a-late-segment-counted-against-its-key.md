# A follower stopped a conversation for a key that it was not asking for

**Found by** a run of `giant-federation.json`, once, 15 s after a hosted shard was handed over under load. A follower stopped its copy for 4 s, as "signed with a key that the host does not supply".

**Cause,** from reading the code and a test of that class; the run's logs do not show the steps. After three unanswered requests for a key, a follower drops the segment and wants it again.
Its 15 s of patience ran on meanwhile. A stalled shard answers neither, while its home keeps the link alive. So when the segment came back, the follower gave up without asking once more.

**Fix.** Only the time for which the segment is here counts. A host must now send it again, and so show that its shard works, before it can be blamed.

**Test.** `SignerPatienceTest.theWaitForTheSegmentDoesNotCountAgainstItsKey`, which failed before.
