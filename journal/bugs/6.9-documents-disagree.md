# 6.9: The documents disagreed in 15 places

**Found by** the model that listed the promises.

**Cause.** A page that sums up left out a condition that the page with the details had.

**Fix.** Each pair was held against the code. The README names what can lose a saved edit. The manual says when a full disk is repaired, what ends a token, what a stranger's write gets, and that one core is for a small domain.
Two pairs are [bug 6.5](6.5-after-a-refusal.md). In four, docs/promises.md said more than docs/trust.md, and the product cannot keep the stronger wording. Its wording stands, and it now points to the four exceptions, all of which docs/trust.md had in 0.2.0.

| Promise | Why it cannot hold without the exception |
|---|---|
| A refusal is final, even from a dishonest host | The host keeps the author's signed delta. Other followers never see the refusal, so to them applying it is honest. |
| Followers find every fork | Two that never exchange a frame each see an honest history. A dishonest host can keep them apart by leaving each out of the other's branch. |
| Nobody forges an edit, even with the author's ended key | With a time before the key's end, it is byte for byte an honest edit that a newcomer gets late. |
| One account cannot fill a disk | History is kept for ever, and the documents allow any amount. A quota would refuse what they allow. The shares are of memory and queues. |

**Test.** None: no behaviour changed.
