# 5.13: A refused departure stayed off the list

**Found by** the outages tester.

**Cause.** The app drops the conversation at once, and a host's own domain sends no change of inbox for a refusal.

**Fix.** The app reads its inbox again after any refusal.

**Tests.** `refusals.test.ts` in the browser.

**Cost.** One request for each refusal.
