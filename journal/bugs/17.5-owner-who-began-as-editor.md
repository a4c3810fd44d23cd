# 17.5: A restored domain deposed an owner who had begun as an editor

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** A domain was restored from a backup without an owner's account. While a long history came back over a thin link, the domain called her unknown, and an editor took over and removed her.

**Cause.** [2.14's fix](2.14-empty-start-deposes-owner.md) spared owners by their role in the copy. That copy ended at a version at which she was still an editor.

**Fix.** Before it calls unknown anyone who was invited before the restore, a follower asks the host for its head, and waits until it holds that much.

**Not chosen.** Sparing everyone who was invited before the restore. Owners would then never see that an editor needs a new invitation.

**Tests.** `LostAccountsTest.anOwnerWhoBeganAsAnEditorStaysWhileTheHistoryComesBack`, and `aLostEditorIsStillFound`.

**Cost.** Such a statement takes a round trip and a second longer. While the host is away, each such conversation is asked about every 2 s.
