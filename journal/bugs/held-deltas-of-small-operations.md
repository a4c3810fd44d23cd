# An outbox within its limits ended its domain

**Found by** a tester, which is a model. 0.6.0 has it.

**How it showed.** While the relay was down, users wrote deltas that each cleared 30,000 attributes. The nodes ran out of memory before any share was full, and again at each start, since they load the outbox.

**Cause.** Every share counts a delta by its bytes. A delta also kept its operations decoded, and small ones take a dozen times their bytes.

**Fix.** A delta or an entry with 128 bytes of operations or more refers to them weakly, and decodes them again when they have been collected (`LooseOps`). That holds wherever one waits: the outbox, a connection's unanswered deltas, a peer's submissions, and recent history.

Counting the decoded size lost. It would not start a domain whose outbox is full already, and each other holder would have to remember it.

**Tests.** `LooseOpsTest`, and `full_outbox_of_small_operations_ends_the_domain.py`.

**Cost.** A long delta is decoded again after a collection. A keystroke stays decoded.
