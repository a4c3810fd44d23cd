# 91.4: After the browser closed its database, typing was never stored again

**Found by** the project's own browser test, once, on a busy machine.

**How it showed.** An offline page said "Saving…" for 90 s after its site data was cleared. Its typing was then only in the tab.

**Cause.** That state needs a write that neither ends nor fails, and all later writes wait for it. We infer that Chromium never ends a transaction which begins while it closes the database. We did not see the race itself again.

**Fix.** The closing gives up the write that is under way.

**Test.** `held-typing.test.ts` plays a transaction that never ends, and failed before.
