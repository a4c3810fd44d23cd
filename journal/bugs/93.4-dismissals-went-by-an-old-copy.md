# 93.4, 93.6, 93.8: Dismissals went by an old copy

**Found by** the tester of records, a model. A last owner's dismissal names an heir, so its delta depends on the copy, and a repeat is known only by making the same delta.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, the repeat of a saved one got `key_reused`. | The first try came back with the history after the deltas were made. | Any write is decided anew if its key's first try turns up meanwhile. |
| The repeat of a refused one got `key_reused`. | Only a refused delta's hash was kept, and the repeat chose another heir. | From format 5, the heir is kept beside the hash. |
| One that closely followed the promotion got `last_owner`. | The copy showed no need of an heir. | The server hands the conversation back: see below. |

**Test.** Three cases in `StaleCopiesTest`, which failed before. An existing one caught my first version making an operation for `_server`, which is no valid address.

**Cost.** A denied write looks at its document once more.

## The hand-back

The first fix of the third asked the host before leaving. That did nothing with `wait=0`, which the app uses, or while the host was away, and it is gone. The host cannot choose the heir, since followers of 0.4.0 repeat its check of owners.

From format 5, the entry that logs such a refusal also writes a row (`HandBacks`). The leader then submits a second departure, with an heir, whose writer's id comes from the first's. The call answers `held` until that is answered, or until a current copy shows no heir. So nothing changes after a call has said that nothing did.

Two cases of `CrossedDismissalTest` failed before, and `dismissal_of_a_new_last_owner_is_refused` passes.

**Cost.** A rightful `last_owner` from another domain's host comes about a second later. The conversation is back on its guest's list between the refusal and the second departure. A leader whose copy is stopped, or too large for it, may know of no heir, and the refusal then stands.
