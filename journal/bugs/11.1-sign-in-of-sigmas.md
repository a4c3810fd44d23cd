# Bug 11.1: a name of sigmas froze a node

Found by the tester of the fixes to bug 2.1. With no account, one 64 kB sign-in whose name was 32,000 capital sigmas held a node's loop for 54 s.

**Cause.** `String.toLowerCase` looks for the end of the word at each sigma, to choose its final form, and so takes quadratic time. It ran before the name's length was checked.

**Fix.** Names are ASCII, so only ASCII is lower-cased, as it already was for a whole address. No other call of `toLowerCase` gets a client's text.

**Test.** `TokenApiTest.aNameOfSigmasDoesNotHoldTheNode`, which timed out on the old code. **Cost.** A Kelvin sign in a bare name no longer passes for a `k`.
