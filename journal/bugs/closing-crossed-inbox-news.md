# The test of a closed conversation crossed news of it

**Found by** a run of CI, in which `standing.test.ts` never saw "Your server has closed this conversation".

**Cause.** The test injects the closing. The page rightly opens a closed conversation again at any news of it, and the test had shut out only the news of its own read mark. With other news forced in, it failed in the same way. We did not trace which news came in that run.

**Fix.** The test holds back all that the server sends until it has pressed "Open again". It then passes with that news too, and asserts what it did before.
