# 140.6: What was held for a gone host could not be taken along or put away

**Found by** a tester of the web app, a model. The text could only be copied, its picture was a digest on another device, and no conversation said "Saved" again.

**Fix.** Held and refused text shows each file as a download. The Continue dialog can add the unsaved text, with its files, as a message of the successor. **Set aside** stops a conversation's held edits from counting in the status of the others, until none is held there. Taking them along does that too.

| Option for the status | Verdict |
|---|---|
| Delete the held deltas | The host may have applied them already, so nobody could say that they are discarded. They may also be the only copy. |
| Ignore what is held in archived conversations | It would hold on every device for nothing. But whoever replies and archives would be told "Saved" during any outage. |
| A mark at the server | The better end. It needs a table, a call and a stored format. Not built. |
| **A mark in the browser** | Chosen. Each device asks once. |

**Test.** "Held text and its picture go along from another device, and can be set aside" in `successors.test.ts`, which failed before.

**Cost.** What goes along is one message of plain text and files, and not edits in their places. If the host returns, the old conversation gets them too.
