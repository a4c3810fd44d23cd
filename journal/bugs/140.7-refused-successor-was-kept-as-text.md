# 140.7: A mistyped address in the Continue dialog left "Not all saved" everywhere

**Found by** a tester of the web app, a model.

**Cause.** The host refused the successor's first write, and kept it as its author's refused text: the copied title, in a conversation that never existed.

**Fix.** Whichever write of a successor is refused, and for whatever reason, the call discards its kept text before it answers. Nobody typed that text, and the caller is told. Checking the addresses first would have missed the other reasons, such as the limit on strangers.

**Tests.** `SuccessorTest.aRefusedCopyIsNotKeptAsItsCallersText`, and "a mistyped address that is corrected in the dialog" in `successors.test.ts`. Both failed before.

**Cost.** If the node dies between the two, the text stays until the call is repeated, or it is discarded under **Unsaved text**.
