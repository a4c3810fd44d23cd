# 32.8: A new tab said "Saved" beside a stopped one

**Found by** the tester of the browser's fixes, who stopped the process of a tab that had unsent typing.

**Cause.** A tab knew where a living tab's typing was only from its answer.

**Fix.** A name that has deltas in the database counts as "Saving…", and after 2 s as "On this device", until it answers or is adopted. A tab answers for the names that it has adopted too.

**Test.** `typing-status.test.ts`: "a tab that does not answer".

**Cost.** It says "On this device" even if the server has the stopped tab's typing. A tab of an earlier release does not answer for adopted names, so a new tab beside it can say so until one of them closes.
