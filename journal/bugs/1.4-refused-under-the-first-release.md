# 1.4: A node took a write that 0.1.0 had refused

**Found by** the operator tester. A node that was stopped first applied, after the upgrade, an entry that its siblings had refused at 0.1.0's limit of a million writers.

**Cause.** The log holds the order, and each node decides it. The limit was raised for old entries too.

**Fix.** `Application` picks its rules by the entry's format, and format 1 has the old limit, at the same place among the checks. `replay` has no such limit, since 0.2.0's histories pass it.
The other differences between the two releases' `Draft` and `RoleChanges` need a standing or a server's address, which format 1 cannot hold.
Nodes that have split already now find out: see [1.1](1.1-a-million-writers.md).

**What failed.** Choosing by format, where the code had looked for a missing key time, broke a test that logged such entries under the newest format. It now logs format 1.

**Test.** `EarlierReleasesTest`. **Cost.** None.
