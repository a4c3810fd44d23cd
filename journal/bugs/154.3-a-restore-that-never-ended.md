# 154.3: A restore never ended beside an honest member

**Found by** a tester of the operator's tools, a model. No earlier conversation took edits, and forcing the end could leave one at 503.

**Cause.** The recovery waited for heads that it could never hold: of a conversation that a member keeps and the host has closed, and of a member that a raise left behind, whose last versions have no signed head.
A repeated erasure was then refused for ever, since the raise was lost and that member still listed.

**Fix.** A head is settled once its conversation is erased, or its segment comes without a signature, which the peer's last error says. A repeated erasure raises the level without asking. With old data, neither history is lacking in the first place.

**Tests.** The system cases `restore_waits_for_a_member_that_keeps_an_erased_conversation`, `restore_waits_for_a_partner_that_was_left_behind` and `restored_erasure_closes_a_conversation_for_good`.

**What is left.** The export of a member that was left behind still fails `verify`, for the same unsigned end.

**Cost.** Without old data, the versions between that member's last signed head and the raise are lost.
