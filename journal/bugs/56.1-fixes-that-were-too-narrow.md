# 56.1 and 56.2: Two fixes of the editor had been narrowed too far

**Found by** the tester of [53.1 and 53.2](53.1-fixes-that-reached-too-far.md)'s fixes, a model.

| Bug | How it showed | Cause and fix |
|---|---|---|
| 56.1 | "12" and "3" from a flex row were pasted as "123". | Logical padding, a spacer or icon between them, an automatic margin beside bare text, and widths under `pre-wrap` did not count as room. Now they do. |
| 56.2 | After Backspace, "3", undo and "4", an address read `/414` and led to `/41`. | The editor remembered the corrected address as it was before the undo. Now any beginning of it counts. |

A row that is marked as code is still joined even if it has a gap, since its children are as a rule the tokens of one word.

**Tests.** Four rows in `typed-and-pasted.test.ts`, "the correction of an address goes on after an undo", and both scripts in `7bc1dc8d:finds/clients`.
