# 119.7: Three kinds of user who were deactivated before sign-on was set up can sign on

**Found by** the tester of restores, a model. It is open, and is what the fix of [110.6](110.6-leaver-from-before-sign-on.md) missed.

| Who | Cause |
|---|---|
| A leaver whose record was then given to a newcomer, with another `externalId` | Without sign-on, no link refuses that. The leaver's id then points to an active account. |
| One who was deactivated before `finish-upgrade`, by a `PUT` without `externalId` | Format 4 keeps no earlier id, and `Provisioning.putAccount` drops it before the index of links is written. |
| One who was made and deactivated after a backup and before `finish-upgrade`, if that backup is restored | The account's row has no `left_as` at format 4, and the user is lost. |

**Attempt.** None. It was found in the round's last hour, and no tester was left to follow a fix. Refusing the first would also refuse a directory that corrects an id. What 0.4.0 dropped in the second is gone, but 0.5.0 could write the index, as it does for a `DELETE`.

**Test.** `some_deactivated_users_still_sign_on.py`, a known issue.
