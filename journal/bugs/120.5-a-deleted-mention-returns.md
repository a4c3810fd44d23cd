# 120.5: One's own new mention brings back another's deleted one (open)

**Found by** the tester of the clients' record, a model. It explains a mention that an earlier record had flagged.

**How it shows.** Bob deletes Ann's "@everyone", and later types his own in that message, in the same editor. His inbox says that Ann has mentioned him.

**Cause.** `MentionsInText` takes any later mention by the writer who deleted one for its paste. In the history a paste and new typing are the same steps.

**No code was tried.** A limit on the distance would drop unread mentions that really were cut and pasted, which is worse. A fix needs editors to mark pastes.

**Test.** `own_mention_revives_a_deleted_one`, tagged as a known issue.
