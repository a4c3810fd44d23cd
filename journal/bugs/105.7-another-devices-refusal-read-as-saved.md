# Text that was refused from another device read as "Saved"

**Found by** the web tester, a model. A laptop typed offline, came back, and was refused at once. The account's other open page still said "Saved".

**Cause.** A page asked for `/refused` only at a connection, at its own refusal, or when an edit that it had seen wait was no longer held.
The server also announced a refusal only to someone who was still in that conversation.

**Fix.** A page asks after any announced change, and `News` announces a refusal to anyone who was ever invited, as it does held text. An older answer no longer replaces a newer one.

**Test.** `held-elsewhere.test.ts`, for a demotion and a removal, at the host and at a follower; `another_devices_refusal_reads_as_saved.mjs`.

**Cost.** One more call every 2 s for a page whose conversations keep changing, and less often with a long list. A leader of 0.4.0 still tells a removed author nothing.
