# 93.4, 93.6, 93.8: Dismissals went by an old copy

**Found by** the tester of records, a model. A last owner's dismissal names an heir, so its delta depends on the copy, and a repeat is known only by making the same delta.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, the repeat of a saved one got `key_reused`. | The first try came back with the history after the deltas were made. | Any write is decided anew if its key's first try turns up meanwhile. |
| The repeat of a refused one got `key_reused`. | Only a refused delta's hash was kept, and the repeat chose another heir. | From format 5, the heir is kept beside the hash. |
| One that closely followed the promotion got `last_owner`. | The copy showed no need of an heir. | Before a guest leaves without one, the host is asked, for up to half of the call's `wait`. |

**Test.** Three cases in `StaleCopiesTest`, which failed before. An existing one caught my first version making an operation for `_server`, which is no valid address.

**Cost.** Dismissing another domain's invitation takes a round trip more. A denied write looks at its document once more.

**Left open.** With `wait=0`, which the app uses, or while the host is away, the third is still refused. The conversation comes back, and a second dismissal works (`dismissal_of_a_new_last_owner_is_refused.py`). Two other fixes were weighed, and not built. The host cannot choose the heir, since followers of 0.4.0 repeat its check of owners. And a second departure by the server would change a conversation after its call had answered that nothing changed.
