# 90.1 to 90.5: What the fixes of access left or caused

**Found by** the tester of those fixes. All are open, and no fix has been tried yet. Causes are from reading. Each script is in `tests/system/servers`, and is expected to fail.

| Bug | Script | Cause |
|---|---|---|
| 90.1 | `dismissal_after_a_held_removal_makes_the_removed_owner` | `Dismissals` sees only a person's own held departure, and `RoleMarks` leaves the mark off because a removal is held. 81.4's fix is incomplete. |
| 90.2 | `restore_shows_a_blocked_persons_conversation` | 80.11's fix exempts all recovered history from all blocks. Old data could say which were lifted. |
| 90.3 | `long_list_of_passwords_always_gets_503` | `AccountCalls` has one barrier for each account, and they count against 81.5's 6 s. |
| 90.4 | `deleted_and_disabled_account_can_never_be_enabled` | Since 81.17's fix only provisioning clears `left`, and it cannot reach an account without a resource or a link. |
| 90.5 | `leaver_is_linked_to_an_enabled_account` | `SignOns` looks only at a link's last holder, and does not carry `left` over. |

The fixes that caused 90.2 to 90.4 stay, since their bugs made people leave conversations or gave ended access back.
