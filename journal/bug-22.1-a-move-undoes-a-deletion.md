# 22.1: A page's move of added words undoes a deletion that crosses it (open)

**Found by** the tester of the editor's fixes, a model that did not write the code. It came with [13.5's fix](bug-13.5-correction-after-added-words.md).

**How it showed.** Alice added " days" after "5" while offline, and Bob replaced "5" with "ten". Bob saw " days" in the wrong place and deleted it, while Alice's page moved it. The saved text had " days" again.
It was seen once in a browser, and then repeated without one.

**Cause.** A move is a deletion and a new insertion, and Bob's deletion names the old items.

**Why it is open.** No fix was tried, for lack of time. The page that moved the words could delete its copy when someone else's deletion of the old items arrives.
13.5's fix stays: without it every such crossing leaves the words in the wrong order, and this takes a second crossing within a round trip of the move.

**Test.** "a deletion that crosses the move of added words stands" in `open-bugs.test.ts`, expected to fail.
