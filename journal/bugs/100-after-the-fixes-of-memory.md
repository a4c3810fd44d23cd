# 100.1 and 100.2: What the fixes of memory caused

**Found by** the memory tester, who was asked to break the fixes of [94.1](94.1-large-documents-at-once.md) and 94.4. Release 0.4.0 has neither. Causes are from reading.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 100.1 | Each page of an inbox took 10 s, was empty, and led to itself. | `Listing` needs a private reply and its parent in one step. If both do not fit, each displaces the other. | It summarises the reply first, keeps that and its people, and then reads the parent alone. |
| 100.2 | A small follower answered 503 for a conversation with 1.4 MB of bold text, even once that was deleted. | The bound counts 56 bytes for each formatted character, though all share one style. A follower cannot get past that entry. | It counts runs of equal attributes, which follow from the content, so all of a host's nodes decide alike. |

Asking the parent before the summary lost: the reply would have to be loaded twice within a page's 10 s.
No other step needs two conversations' documents. A write's check of a parent keeps only names, and a successor works on a frozen copy.

Runs bound a message's styles only because typing now takes over its neighbour's style. Before, a leaf with over four runs could gain a style for each character.

**Tests.** `LargeDocumentsTest`, `LittleMemoryTest`, and the tester's two scripts in `tests/system`.

**Cost.** On a node under 3.6 GiB, a formatted edit to a message with over a million formatted characters counts its runs once after a load, and then the more often the nearer they are to the limit.
A keystroke in a style that is new to its leaf looks at two neighbours.
