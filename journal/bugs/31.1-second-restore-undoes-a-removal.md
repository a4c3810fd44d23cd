# 31.1: A second restore undid a removal

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code. The third operator's tester found it too (30.2).

**How it showed.** After the backup Alice invited Mallory, Carol removed her, and Carol left. One restore was right. After a second, Mallory read new text.

**Cause.** A restore ordered every lost change of participants again, invitations included. The second found each twice, and a sequence that runs on its own end state does not end there: the invitation passed, and the removal was refused since its author had left.

**Fix.** A restore no longer replays. It finds how each participant last stood (`RoleSearch`), and lowers whoever now has more (`Lowerings`). That is the same however often it is done, and a mistake in it can only take access away.
The one grant is that owners are named again where an owner steps down, who otherwise could not. A change is made in its author's name if that author is ours and may still make it, and otherwise in that of an owner or editor here.
A change that the recovery brought back is left alone, since that history may go on past the old data.

**Wrong guess.** 6.2's entry rejected repeating only removals, because of the owner who hands over. That needs one exception, and not a replay. The replay then had more than a dozen finds in two rounds of testing, many of which gave access that the backup never had.

**Test.** `RestoredAccessTest.aSecondRestoreLetsNobodyBackIn`, and `LoweringsTest`, which plays 3,000 random histories.

**Cost.** Invitations and promotions after the backup are lost with it, as on 0.2.0, where the replay had kept some. A restore reads the whole history of each conversation in which someone may have lost access. One small row stays for each participant whom it looked at.
