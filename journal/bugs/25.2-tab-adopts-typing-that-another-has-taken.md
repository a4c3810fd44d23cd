# 25.2: A tab adopted typing that another had taken, and overwrote that tab's keys

**Found by** the tester of the clients' fixes. It came with the fix of 4.12.

**How it showed.** Three tabs took turns to type on a busy machine, and one kept showing old text; what was typed there was refused. With the browser's database stalled and the browser offline,
words shown as "On this device" were lost under "Saved". Only the second case was traced.

**Cause.** A tab read a closed tab's deltas from the store, and a third tab took the same writer from its copy before the read returned. The adopter heard `taken` while it had nothing to yield,
then kept the old deltas and ignored every later copy. Its next keys reused the taker's numbers, and replaced the taker's records in the store.

**What failed.** A first fix yielded the writer when a sibling's copy went further. But the copy came a second after the typing, and keys typed before then could still replace the other tab's.

**Fix.** The sharing of typing between tabs [was undone](4.12-takeovers-between-tabs.md).

**Test.** `tests/system/clients/tab_adopts_typing_that_another_has_taken.mjs`. Without the sharing it cannot be set up.

**Cost.** A second tab again sees typing only once it is saved.
