# 4.18: A stale quote, a false "Edited by", and a misleading link

**Found by** the editor tester.

**Cause.** Quotes were drawn only when the outline changed. An inline reply was anchored at once, and deleting the anchor counts as an edit. Each of two edits of an address stored the address that its writer saw.

**Fix.** A row is drawn again when its quote differs. The anchor comes with the reply's first text. Whoever's edit of an address turns out to have crossed stores the merged one, and a link whose parts disagree is shown leading to its text. Showing every address-like link so failed the random editor test, and would override deliberate links.

A reply that had text and was erased or deleted still removed its anchor, which counts. Changing that rule would make stored and replayed documents differ. So the anchor now stays, and editors leave it out while its reply is gone. It returns if the reply does.

A style or anchor that crosses a message's deletion no longer leaves an empty message on the screen.

**Test.** beside-others.test.ts. In conversations.test.ts, the reply that is left empty now types and erases a key, since an untouched one is never stored. It also expects the hidden anchor in the stored text, where it expected none. **Cost.** A message's `text` keeps the U+FFFC of a deleted reply, as it does when a program deletes one.
