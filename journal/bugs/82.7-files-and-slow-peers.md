# 82.7: Files never crossed a slow link, and a silent host held up all others

**Found by** the tester of federation, a model.

**How it showed.** With 4 s each way, a restarted host never got a member's file. With 700 files due from a silent host, another peer's files did not come.

**Cause.** An offer that came after its search's 5 s was dropped. And a search that had an offer kept its place, one of 512, for as long as it queued.

**Fix.** An offer of a due file from one of its holders begins a search. When places are short, every search that has only waited for 5 s gives up its own, and the sweep comes back to it.
A share for each peer was not built: it needs a cursor for each, since a hosted conversation mixes many peers' files.

**Test.** `LateFilesTest.anOfferCountsHoweverLongItTakes` and `theFilesOfASilentHostHoldUpNoOthers`.

**Cost.** Behind a long queue, a file is asked for again and again until its turn comes.
