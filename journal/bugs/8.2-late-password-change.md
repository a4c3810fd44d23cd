# Bug 8.2: a late copy of a password change ended newer tokens

Found by the clients' tester. A node paused with the request, the client made the change through a sibling, and the woken node made it again.

**Cause.** A repeat was let in by its replacement, and then raised the account's generation like any change.

**Fix.** A repeat changes nothing. If the password has been changed back, the late copy looks like a new change, so a change is also dropped when its connection has closed.
A proxy that keeps the connection open after its client has left would still let that one through.

**Tests.** `TokenApiTest.onlyTheTokenThatChangedAPasswordMayRepeatThatAndItEndsNothingMore` and `aChangeThatItsClientGaveUpOnDoesNotUndoALaterOne`. **Cost.** None.
