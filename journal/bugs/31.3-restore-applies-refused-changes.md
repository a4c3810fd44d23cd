# 31.3: A restore applied changes that had been refused

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code. The third operator's tester found it too (30.1), and 31.8 is the same fault with a later promotion.

**How it showed.** A role change that had been refused with `removed` brought that person back. A reader's refused invitation took effect, and so did the last owner's refused departure.

**Cause.** The log holds what was asked, and not the answer. We had taken the unflushed log for the last seconds, but after a kill it can be days.

**Fix.** `LostParticipants` judges each logged change by the host's own rules, on a document that holds only the participants, at the place that it had in the log. With [31.1's](31.1-second-restore-undoes-a-removal.md) fix, no invitation is made again at all.

**Test.** `RestoredAccessTest.whatWasRefusedStaysUndone`.

**Cost.** A logged change that was refused only for its base or its text still counts as made.
