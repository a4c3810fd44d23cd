# Bug 6.7: cursors over an ended token, double guesses, and lockouts

All three were known from this journal.

**Cursors.** A node that was behind passed on the cursors of a session whose token had ended. Each batch of cursors now waits for the latest commit, and leaves out those who have gone by then.
Sending each cursor's token to the leader would have made every cursor larger. Test: `EndedTokenTest.aNodeThatIsBehindPassesOnNoCursorOverIt`.
Cost: a barrier for each batch, at most ten a second on a node, and cursors arrive that much later.

**Two guesses for one.** `POST /v1/password` tried the replacement too, to recognise a repeat. The account now records which token set its password. Only that token's replacement is tried, and it counts as an attempt.
Test: `TokenApiTest.onlyTheTokenThatChangedAPasswordMayRepeatThatAndItEndsNothingMore`.

**Lockouts.** Five addresses could use up an account's 50 attempts, and keep them used up. The last 10 are now kept for addresses with fewer than three wrong guesses at it in about a day.
Test: `AttemptsTest.thoseWhoKeepGuessingCannotLockTheOwnerOutOfANewPlace`. About 400 new addresses an hour could still do it, by taking each attempt as it came free.

A limit for the account cannot tell its owner's first try from a guesser's, and letting every new address try once would give a /48 of IPv6 65,536 guesses. So newcomers now stand in line.
A refused one is given the next free attempt, and its 429 says when. Each IPv4 /16 or IPv6 /32 has one place at a time, and guessers gain no attempts. Test: `ManyGuessersTest`.
Cost: the owner waits 10 s for each range that guessers use. Guessers with many addresses in the owner's own range can still take its place every time.
