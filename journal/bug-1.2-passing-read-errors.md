# Passing read errors on two nodes lost saved edits

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** With one node behind, one `EIO` on each of the others took the domain back to the stale node's state, silently.

**Cause.** After a failed read a node took any sibling's store, and erased its log if that did not reach the copy.

**Fix.** It asks for a store that its own log continues (`Need.faulty`), and a donor gives such a store to one sibling at a time. It settles for less only when both siblings
run with whole logs, one of which reaches all that its own shows to be committed. `log/lacking` marks a node that was emptied or gave up its log, until it is proven, so that the last holder never does the same.

**Test.** `PassingErrorTest`: all seven cases fail on 0.2.0. The log's simulation has new runs with passing errors on two nodes, and catches the planted `any-store-will-do` at seed 2.

**What went wrong on the way.** A *proven* donor is not enough, since a node that is cut off stays proven. A donor that confirms with a leader is safe, but after a restart of the whole domain no leader can be elected until the rebuild ends.
The simulation found three ways in which a brand-new domain, whose empty disks look emptied, waited for ever.
Its last phase required a node with an unreadable log to take the lone survivor's store, which is this bug (seed 999). It now also accepts that this one node waits.
The new runs are long, and leave out the three slowest classes of disk: there the store took longer to copy than the leader's small log lasted (seed 191).
Of 25,000 earlier-style seeds and 12,000 new ones, two failed, both by waiting. Seed 9233 is fixed. In seed 10708 two nodes wait for a store that has applied enough but not settled it, since the test's
state machine settles only when an entry arrives. A real one settles on a timer, so we expect a real domain to go on; that was not run.

**Cost.** A node that cannot read its log now needs both siblings, not one, and a node whose files failed reads its log once more. One case is left: if a node cannot read its *log* for the
whole of a rebuild, while one sibling is behind and the other's disk has been rolled back unnoticed, nothing tells it what it held.
