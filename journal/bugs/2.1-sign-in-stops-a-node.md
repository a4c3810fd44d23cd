# Bug 2.1: one sign-in request ended or froze a node

Found by the API tester. With no account, a 2 kB name ended a node, a name of two million combining marks froze it, and such a password held its only hashing thread.

**Cause.** ICU and the JDK order combining marks in quadratic time, and ICU throws on a long label. Nothing bounded the text first. Any unexpected exception of a route ended the loop.

**Fix.** `Spellings` gives ICU at most 1,024 characters, for every caller, and still catches its exception, since one character can expand to many. `Passwords` refuses more than 256 marks in a row;
a cap on length or another normal form would have locked people out. A body with a password is at most 64 KiB. Password checks take turns by network.
An exception in a route answers 500, and one in a socket's message closes that socket with 1011. The ledger changes only when the log is applied, and a failure there is still fatal.

**Tests.** `SpellingsTest`, `PasswordsTest`, `HttpServerTest.aHandlerThatThrowsFailsOnlyItsRequest`, which replaces a test that demanded the exit, and `WebSocketTest`.
`OddValuesTest` and `OddClientTest` send odd values to the fields of the HTTP calls and the socket's messages.

**Cost.** A new password has at most 4,096 characters. A stored one that does not fit in 64 KiB, or has such a run of marks, needs a reset.
