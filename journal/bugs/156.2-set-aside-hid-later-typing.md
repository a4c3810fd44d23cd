# 156.2: After Set aside, new held typing read as "Saved"

**Found by** a tester of the web app, a model, with two outages of one host.

**Cause.** The mark named a conversation. It ended only when the page happened to ask and found nothing held, and the page did not ask when its own edits were saved.

**Fix.** The mark has each writer's last held number, and ends when anything later is held. The page asks whenever its own edits there change their state.
The numbers are under a key of their own, since a page of 0.6.0 reads the old one.

**Test.** "What is typed after Set aside" in `successors.test.ts`. It failed before.

**Cost.** Someone who types on in an outage must choose Set aside again.
