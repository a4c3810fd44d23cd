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
Of 25,000 earlier-style seeds and 12,000 new ones, two failed, both by waiting. Seed 9233 is fixed. So is [seed 10708](two-rebuilds-waited-for-each-other.md).

**Cost.** A node that cannot read its log now needs both siblings, not one, and a node whose files failed reads its log once more.

## A log that cannot be read, beside a disk that was rolled back

**How it showed.** The first fix left this, as a marked test. A node that could not read its log took it to show nothing committed, so any two siblings would do, even one that was behind and one with an old disk.

**Fix.** It reads around the sectors that fail (`Remains`), and a sibling must reach the highest commit index in any intact record. If over 4 KiB is hidden where the log may go on, as when a whole file or disk fails,
only two *proven* siblings will do: each holds all that it acknowledged, and each commit had one of them.
We also found that only lengths were compared, so a deposed leader's unsaved entries passed for the saved ones. The sibling's last term must now reach the committed entry's too.

**Test.** `UnreadableLogTest`. `PassingErrorTest.aLogThatWasGivenUpIsNotFollowedByTheLastOne` had a node give up a wholly unreadable log after a restart of all three, which is this bug. It now loses one sector, and checks the same.

**Cost.** If such an error lasted, and a sibling restarted before the node was repaired, the domain waited for an operator: see [23.1](23.1-unreadable-log-and-a-power-cut.md). A log that failed is read once more.

**What no fix can cover.** Take two domains whose three nodes have all restarted, and in which node 0 cannot read the one page after entry N. Nodes 1 and 2 end at N.
In the first, the page is dead and held nothing saved. That is one bad disk, so the promises require the domain to go on by itself, and it will give N+1 to a new entry.
In the second, the page holds a saved N+1, node 1 was rolled back to N, and the error will pass. Every byte that any node can read is the same in both, for as long as the error lasts, so the second goes on too.
The same holds for the last entries that no later record shows to be committed, which a power cut leaves on one node alone. So with two bad disks at once, a node can still give up those entries and that one page, and only if a sibling holds all before them.
Recording the log's end in a second place would add a write to every commit, and the argument would then hold for two pages.
`UnreadableLogTest.theLastHolderWaitsForAnEntryThatItCommittedAsThePowerWent` shows the loss, and is expected to fail.
