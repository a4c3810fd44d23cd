# 151.8: A restore dropped what a hold had kept, and shortened a hold

**Found by** a tester of the operator's tools, a model. A hold on Sam kept an erased conversation to which he had been added after the backup. After a restore it was dropped within seconds. A hold without end became the backup's hold of 30 days.
A later tester found that a restored member judged a group's invitation by the backup's inviters, so that the hold missed that conversation too.

**Cause.** The restore brought back the hold and the erasure, but not the invitation by which the one covered the other, nor any later text. A row from old data was written only if the backup had none.

**Fix.** [Old data's histories and files are taken whole](../taking-old-data-whole.md), before the erasure is repeated, also at a member. The holds that kept it are noted with it. Of two holds the longer stays. Rows of groups, of their invitations and of past members are merged.

**Tests.** `OldDataRestoreTest`, `FatesTest`, and the system cases `restore_drops_what_a_hold_had_kept`, `restore_shortens_a_lengthened_hold` and `restored_member_loses_its_groups_conversation_and_its_hold`.

**Cost.** See the design's entry.
