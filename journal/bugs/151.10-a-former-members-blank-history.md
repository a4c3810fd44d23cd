# 151.10: A restored host built on a former member's blank history

**Found by** a tester of erasure, a model. Every domain that was invited afterwards stopped its copy, with "chained to a stand-in". Without old data the erased text was back too.

**Cause.** A former member's history ends within the span, without the mark. The host took it, and ordered true entries on a stand-in hash. Nothing told it which messages that member had made blank.

**Fix.** With old data, the mark comes back first. Without it:

- Before the ledger orders anything on a stand-in, it adds a blank raise and salt, and a mark of no messages. That is the shape of any scrubbed span, so followers on 0.6.0 take it.
- The recovery reads such a member's history from the start. An erased message has no letter but in blank versions, which the host itself signed. Those messages are erased again.
- A domain that has left takes a lower mark than its last, since the host's new one may be. That was the seven days' wait of 152.8.

| Option | Verdict |
|---|---|
| Take no blank tail | It loses saved edits that a member holds. |
| A sealed plan, which the member keeps and gives back | It needs two new fields and a row at each member, and helps neither members on 0.6.0 nor past erasures. The blank history is signed already, and says the same. |
| Go on from an invented hash, with no mark | Followers refuse the next delta whose base is the last blank version, unless a span covers it. |

A second tester found two faults in the reading. It forgot what it had seen at each mark, though a later span can begin before that (`earlier_mark_hides_an_erasure_that_a_former_member_knows`). And it erased a message of asterisks that the backup had as such (`restore_erases_a_message_of_asterisks`).

**What is left.** A message of nothing but asterisks, typed within the span and after the backup, is taken for erased. A former member that still keeps the text under a hold shows nothing, so its word does not erase it again.
A host that 0.6.0 has already chained to a stand-in cannot be mended at this rule level: continue that conversation in a successor.

**Tests.** `OldDataRestoreTest.aHostGoesOnFromAFormerMembersBlankHistoryAndErasesAgain`, and the system cases `restored_host_builds_on_a_former_members_blank_history`, `restore_forgets_an_erasure_that_a_former_member_knows` and `repeated_erasure_after_a_restore_waits_for_a_former_member`.

**Cost.** A rule of format 7. A recovery reads such a history whole, once for each former member.
