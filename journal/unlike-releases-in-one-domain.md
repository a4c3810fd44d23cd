# Unlike releases in one domain

## Problem

The guide upgraded one node at a time, and 0.1.0 shared a log with its successor without complaint. But the
successor applies an entry differently. With two nodes upgraded and leading, an invitation of an unknown account was
refused by those two and applied by the third, which then served version 3 where they had version 2, with another hash.

## Options

| Option | Verdict |
|---|---|
| Say in the changelog to stop all three | A warning fixes no wrong answer. |
| Use the new rules only once all three nodes report the new release | Keeps rolling upgrades, but needs both federation protocols in one node. |
| Raise the log's format only | An old node stops at the first new entry, but also at a new sibling's first note, so one upgraded follower would take the old leader down. |
| Raise the siblings' protocol, and the format | Chosen. An upgraded node waits apart while the old two carry on. The format keeps 0.1.0 off upgraded data. |

It costs each domain one restart of all three nodes. Under churn, upgrading three domains in turn kept every promise,
over 24,631 deltas. `checker.rehearsal --upgrade-from` repeated that, up to commit 7bc1dc8d. [System tests](system-tests.md) now upgrade a running domain.
