# 6.9: The documents disagreed in 15 places

**Found by** the model that listed the promises.

**Partly fixed.** The README now names what can lose a saved edit. The manual says when a full disk is repaired, that a restore can end a token, and that one core is for a small domain.

**Open.** docs/promises.md still promises more than docs/trust.md allows against a dishonest host: that a refusal is final, that followers find every fork, and that no edit is forged with an ended key.
So it does against an account that fills disks. The stronger wording stays until each has had a real attempt. Two more are bug 6.5, and the others have not been gone through.

**Test.** None.
