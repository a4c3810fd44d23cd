# 44.9: Deleting the old summary unpinned someone's new one

**Found by** the clients tester.

**How it showed.** Across a paused link, Alice pinned a new summary and Bob deleted the old one. Afterwards nothing was pinned.

**Cause.** The app cleared the `summary` attribute with the deletion, and the later value wins.

**Fix.** The attribute is left alone. The banner and transcripts already pass over a summary that has gone.

**Test.** "deleting the old summary" in `beside-others.test.ts`, and `7bc1dc8d:finds/clients/deleting_an_old_summary_unpins_the_new.mjs`.

**Cost.** `summary` may name a deleted message. If typing brings that message back, it is the summary again.
