# 125.1: An emptied message stayed if its page closed during a write to the disk

**Found by** CI, where "a message that is left empty goes when its page closes" failed once.

**Cause.** On `pagehide` the message list deletes what was left empty, and the session writes what is unsent. The list's listener relied on `capture` to run first, but Chromium calls the window's listeners in the order of adding. The deletion was then stored only by the ordinary write, which does not begin while the page waits for an earlier one. A log of the page's transactions showed the order. The page was still waiting in 1 of 110 runs.

**Fix.** The list writes after it has deleted. An empty write is no longer begun.

**Test.** That test raced with the disk, so it now has two fixed cases in `undoing.test.ts`. The one in which the page has not heard from the disk failed before the fix, in an earlier form. A second reader noted that they no longer close the page before the server has the emptying. Their first form was unsteady itself, 1 run in 30: a page gives up a socket that is silent for a second, and then deletes nothing. They now stop its timers.

**Open.** Chromium drops a closing page's transactions that still wait for another. So the empty message stays if the disk is busy at that moment: 6 of 6 runs, and an expected failure in `open-bugs.test.ts`. A second store of deltas in `localStorage` would end that. It was not tried, since no text is lost.
