# A revoked token could be handed out again

**Found by** reading, while the clients were being fixed.

**Cause.** The dialog keeps a secret until its token has been shown. If the answer was lost and the token then revoked, the next try sent the same secret.

**Fix.** Revoking draws a new secret.

**Test.** tokens.test.ts. **Cost.** None.
