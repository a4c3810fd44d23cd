# Strangers learnt that a conversation exists, and its version

**Found** by the API, clients and record testers, independent models: from whether an `Open` of a version was answered, from `Status`, and from probing edits under a refused key.

**Cause.** Waiting for a version, statuses and memory limits all came before the check of access. A refusal answered any delta of its writer.

**Fix.** One who was never invited loads no document to read, is charged a fixed amount, and hears only whether the host can be reached. At a follower they wait until none of that host's copies is behind, so the wait tells nothing of this one.
Their delta goes to the host whether or not the name exists. One who has left gets a first answer only for the very same delta.

**What failed first.** Withholding `Status` took the progress bar from a newcomer whose invitation is at the end of a long history, and `LargeJoinTest` caught it. The follower now asks the host whether that address takes part.

**Two leaks were closed later.** A stranger's socket delta was charged for the document, and could be deferred for its size. It now takes the fixed amount, and is answered without the document until its author is invited.
A stopped copy answered a stranger without the round trip: see [12.2](12.2-stopped-copy-denies-a-newcomer.md).

**Test.** `OutsidersTest`, `StrangersDeltaTest`, `StoppedCopyTest`.

**Cost.** While a follower catches up with a host, a stranger's calls for that host wait, or get 503. Two optional fields in the federation's packets.
