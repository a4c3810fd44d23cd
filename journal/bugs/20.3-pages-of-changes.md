# Bug 20.3: pages of changes outgrew their cost

Found by reading. Four accounts asked for 16 pages each of a history of fine formats, and 13 of the calls got no answer from a node with a heap of 768 MiB.

**Cause.** A page ran to 4 MiB of entries, which take many times that once decoded, and its call was counted at 2 MiB.

**Fix.** A page ends once it has 256 KiB of entries. Counting the call higher would have made every program that polls wait for the few that catch up.

**Tests.** `ChangesPageTest`; `tests/system/servers/pages_of_changes_exhaust_the_heap.py`.

**Cost.** A long history takes more calls. A page could always be shorter than its limit.
