# 156.4: Keys after a lock were dropped, or acted as shortcuts

**Found by** two testers in the browser, which are models. They typed steadily while an owner locked the message, demoted them or erased the conversation. The rest of the sentence was lost, often under "Saved". Once it made a conversation called "heck the database password".

**Cause.** Only keys that had become deltas were kept. A read-only editor ignores the others, and one that was not yet redrawn took them and threw them away. The guard against shortcuts went by the editor's element, which a refusal replaces.

**Fix.** `StrayKeys` knows where the person last left the caret, whatever the page has done to the focus since. While that message takes no edits, each key goes to the device's unsaved text, with the reason, so the status and the notice are those of a refusal. That covers a removal, and a conversation that is being loaded again, too.
It ends at a click, Escape, Tab or Alt with an arrow. A pause does not end it, since people stop to think without looking up.

The first fix left out the title, as a later tester found: its keys were dropped after a demotion, and were shortcuts after an erasure. It is now a place like a message, which Enter leaves too. Both cases of "keys in the title after … are kept" failed before.

**Tests.** "Keys after … are kept" and "a key that meets a lock before the page has drawn it" in `keeping-order.test.ts`. I ran the lock, the demotion and the second test without the fix, and they failed.
A test in `editor.test.ts` required a shortcut after a pause of 3 s. It now requires that key to be kept, and the shortcut after Escape.

**Cost.** One more listener for each key. A key that was in flight is in a notice of its own, beside the rest. Accents from dead keys are not kept.
