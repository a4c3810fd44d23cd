# 29.8: A replacement over HTTP landed left of what someone had typed before the replaced words

**Found by** the third clients tester, an independent model.

**How it showed.** Bob typed "not " before "investigating", and a bot replaced that word with "resolved". The host saved "resolvednot ".

**Cause.** A splice inserted after the item on its left, which is the gap that Bob used, and there the later delta goes left. Replacing a whole message did the same. It is the API's twin of [13.5](13.5-correction-after-added-words.md).

**Fix.** The new text follows the first item that it replaces (`Change.anchored`).

That changes the delta's bytes, by which a repeat is recognised. So a write whose key turns out to be taken is submitted again in the earlier form, which can then only be recognised.
Looking the first delta up beforehand would have missed a try that was still on its way. A write that fits 256 KiB only in the earlier form is made in that form.

**What is left.** One character has only two gaps. If a replacement of just one is ordered first, text that someone adds after it lands before it, as in 13.5.

The Java client has no call that replaces. A `delete` and then an `insert` at its position do give "resolvednot ", as does a `Splice` given to `LocalConversation.edit`, which no program here makes and `Editor` does not offer.
That is left, since it is the documented place of an insert. [Client libraries](../../docs/clients.md) gives the order that comes out right.

**Test.** `ReplacementTest`, and `7bc1dc8d:finds/clients/http_replacement_jumps_over_anothers_word.mjs`.

**Cost.** One more step for each replacement, and a second walk of the message. A node that lacks this fix answers `key_reused` to the repeat of a replacement that a fixed node made.
