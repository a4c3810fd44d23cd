# 122.2: A successor that its host had no room for was half made

**Found by** the operator's tester, a model.

**How it showed.** On a node of 1.25 GiB, `POST C/successor` got 413. Yet the successor existed, with everyone invited and only some messages. More memory did not let a repeat finish it.

**Cause.** A copy is several writes. Before the first, only the room for files and the limit of any conversation were checked. The log refused a later one for its host's memory, which is final for a key.

**Fix.** The plan adds up the bulk of all its writes, and is refused before the first if the domain's smallest node could not host that. A repeat of a finished copy is recognised before this check.

**Tests.** A case in `SmallHeapsTest`, seen to fail in both formats, and `successor_too_large_for_its_host_is_half_made.py`.

**Cost.** None.

**What remains,** by reading. Nothing is reserved. A copy can still be refused midway if its participants fill it meanwhile, or a smaller node joins.
