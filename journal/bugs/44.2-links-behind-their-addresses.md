# 44.2, 46.2: A link did not follow its address at the end, or in a composition

**Found by** the clients tester (44.2) and the tester of the fixes (46.2).

| Part | How it showed | Cause | Fix |
|---|---|---|---|
| 44.2 | After Backspace and "3", `.../412` read `.../413` and led to `.../41`. | A key at a link's end is outside the link. | Once the end of its address is deleted or typed over, a link takes in new text as far as the address goes. A space, or an edit elsewhere, ends that ([53.2](53.1-fixes-that-reached-too-far.md)). |
| 46.2 | Letters composed inside an address left it leading to the old one. | Links are not changed during a composition, and nothing did so afterwards. | `AddressEdits` keeps the composition's steps, and follows them when it ends. Undo takes both back together. |

A sentence's punctuation stays outside the link. So does Chinese, Japanese, Korean and Thai text, which follows an address with no space.

**Test.** "a link takes in what continues its address" in `keys.test.ts`, and "composed leads to" in `compositions.test.ts`. In `7bc1dc8d:finds/clients`: `corrected_address_leads_to_its_beginning.mjs` and `composition_leaves_a_link_at_its_old_address.mjs`.

**Cost.** Each edit lists its line's links twice instead of once. A word typed straight after such a correction, with no space, becomes part of the address, and each such key is undone by itself.

**What is left.** A correction stops at a comma or a bracket, and leaves out a final `-`, `_` or `~`, since these are as likely to belong to the sentence. The underline shows where the link ends. "a corrected address keeps its closing bracket" is expected to fail.

## The rest, in 0.4.0

A correction now reads on over commas and brackets, and Linkify decides where the address ends, as it does for one that is typed whole. So a closing bracket belongs to it only if it has an opening one.
A final `_` or `~` belongs to it unless an earlier word of the line starts with such a mark, which it may close. A final `-` belongs to it if the address ended in one before, or if it stands where the address had a character.
Taking every final `-` was rejected, since "412- it fails" is [53.2](53.1-fixes-that-reached-too-far.md) again. Nothing tells that from an address that has grown and gained a hyphen, so there the underline shows the choice.

**Test.** "at an address's end" in `keys.test.ts`.
