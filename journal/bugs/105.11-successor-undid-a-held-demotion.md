# Continuing in the app undid a held demotion

**Found by** the web tester, a model. With the host away, an owner made another a reader and chose Continue. She was an owner of the successor.

**Cause.** The dialog sent the saved roles as a list, and the server heeded its held removals and demotions only when it got no list.

**Fix.** The call takes `inherited`: those of the list who get no more than they would without it. The dialog gives everyone who is ticked, and itself lowers the roles that its tab may not have sent yet.
Mending only the dialog would have missed other devices, other accounts and a restore's withdrawals. Lowering every list would have changed what programs ask for.

**Test.** `successors.test.ts`, on the same device and on another; `SuccessorTest`, with a removal and a repeat; `successor_in_the_app_undoes_a_held_demotion.mjs`.

**Cost.** A node of 0.4.0 refuses the field. The dialog then calls without it, unless the account has held edits from elsewhere, and so heeds only that account's changes. That was not run.
