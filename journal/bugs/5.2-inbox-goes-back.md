# After an outage the inbox went back by thousands of versions

**Found** by the API and record testers, independent models. Entries said `live` at version 514 of 30,002, and searches missed saved text.

**Cause.** A listing gave up on a conversation with over 8,192 unchecked versions, and showed what it had. The state was judged on the stored history.

**Fix.** A listing checks all that it shows, in steps. After 10 s it ends its page with a `next`. An entry that has been overtaken by 200 versions says `catching_up`, and so does a socket until it has been sent what arrived.

**Test.** `InboxTruthTest.aCatchUpThatIsNotCheckedYetIsListedAndSearchedWhole`. Its first two forms passed without the fix, because simulated work takes no time and the auditor had always finished.

**Cost.** The first listing after a large catch-up waits for the checking.
