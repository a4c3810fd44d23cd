# 151.2 to 151.4: an erasure was judged at one moment, and done at another

**Found by** three testers (models). One's recorder met the races unaided.

**How it showed.** An author's erasure took a colleague's edit that had been saved two versions before. An owner whose removal was saved erased the conversation. An erasure was done and answered 403, and another erased 50,000 messages and answered "Nothing is erased". A repeat, and the dialog, took messages that had been written since.

**Cause.** The leader judged on its applied document while later deltas were in the log. It made its answer by asking itself again, on a third state. And a request named no moment, so each repeat chose anew, also the repeats that nodes make by themselves every half second.

**Fix.**

- `Reservations` holds one conversation's deltas back at the leader, and runs the judgement once the earlier ones are applied. A reservation begins only after a round has taken that conversation's deltas, so no run of requests starves its typists.
- `ErasureSeries` works out every mark, and checks every limit, before the first. The answer counts the marks that were applied.
- A request can carry `version`, and an answer gives it as `asOf`. Messages are chosen as they were then. One that has gained text since is left, and counted as `changed`.
- Without a version, the host stores the one that it used under the request's key, ahead of the first mark, also if nothing was due. A call without an `Idempotency-Key` gets a random one.

**Options that lost.** Judging again as the entry is applied needs the proven time and the choice in the log, and would have left the bug until the upgrade is finished. Setting `ifUnchanged` always would never erase a busy conversation. Pausing all rounds would stop the whole shard for each of an operator's 50,000 erasures.

A mark takes whole messages, so there is no erasing up to a version. Formats carry no stamp, so a format that came after the version goes with its message.

**Tests.** `ErasureVerdictTest` plays both races at each millisecond of lead, and has the repeats and the limit. `MessageErasureApiTest` has the field.

**Cost.** An erasure takes one more commit, and its conversation's typing waits until the last mark is applied. Each request that may erase leaves a row of about 100 bytes, from format 7. Before that, at a host on 0.6.0, or after a restore has lost the row, a repeat without a version still chooses anew. A choice by author or as deleted no longer counts messages that never had text.
