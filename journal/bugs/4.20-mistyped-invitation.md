# 4.20: A mistyped invitation undid a later removal, under "Saved"

**Found by** the outages tester.

**Cause.** A refusal covers the writer's later deltas, but the client kept only their text, and the app showed one passing toast.

**Fix.** `Refusal.undone` has the other operations. The app stores them as a list that stays until it is discarded, under "Not all saved", which now outranks "Held" and "On this device". Making the changes again lost as an option: a removal that follows a mistyped invitation may be meant only together with it.

**Left.** The server keeps only text, so another device does not list them.

**Tests.** `client.test.ts`: "a refusal tells all that it undid". `refusals.test.ts` in the browser.

**Cost.** One optional field in the browser's stored refusals.
