# 84: The case of a stopped tab could not open its second tab

**Found by** a whole run of `tests/system`, in which `stopped_tab_holds_typing_behind_a_saved_change` did not set up. It then failed so in 2 of 2 runs.

**Cause.** The case stops the first tab's process with a signal. Chromium seems to run the service worker in that process, and every new tab's load waits for it. The evidence is that the case is right in 3 of 3 runs without a worker.

**Fix.** The case blocks service workers. Its story and limits are unchanged.

**Cost.** The app is as it was: while that process is stopped from outside, new tabs do not load. None of the app's code runs to notice it.
