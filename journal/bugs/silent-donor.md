# Three nodes waited for each other after one lost its term

**Found by** the federation's simulation, in a seed that never healed.

**How it showed.** Node 2 had erased its store for an ordinary rebuild. Node 0 then could not read `log/state`, and node 1 rebooted. That is one bad disk, yet nothing served again.

**Cause.** A silent node gave its store to one sibling only after it had heard from the other, so that a lone restore could not spread. Node 0 had no term to report, and needed both siblings whole before it could give up its log.

**Fix.** A rebuilding node reports its origin. A silent node whose history is named, and has that origin, is no lone restore, and gives its store without the third's word.

**Not chosen.** Counting a node that rebuilds as a bad disk would have passed the seed, but that node had only been away.

**Test.** `UnreadableLogTest.aLostTermIsRepairedWhileOneSiblingRebuildsAndTheOtherReboots`, which waited in vain before.

**Cost.** None found. A domain that was set up before 0.3.0 and never restored has no origin, and still waits there for its operator.
