# 90.5: A link could leave the directory's reach

**Found by** the tester of the fixes of access, a model. The last row was a lead of its.

| How it showed | Cause | Fix |
|---|---|---|
| A link that was off during a deactivation was put back on an enabled account. | The guard looked at the link's last holder, which the deactivation had not touched. | With no holder, a deactivation makes the user's own account the last holder. |
| A leaver's link moved to a suspended account, and the suspension ended. | The move did not carry the leaver's mark. | It does. |
| The unused first account was disabled, `GET` said `active: false`, and a `PUT` of that disabled the real one. | `active` was read from the first account. | It is read from the one that the person signs in to. |
| After a `PUT` without `externalId`, a deactivation missed the linked account. | Only the JSON held the subject. | From format 5 the row keeps the last one. |
| Two provisioned accounts could not swap subjects that the operator had mixed up. | Any move between two users was refused. | Only one that gives a user another user's `externalId` is. |

**Test.** Five cases in `ScimTest`, which failed before, and `leaver_is_linked_to_an_enabled_account.py`.

**Cost.** With sign-on, a user's JSON of up to 16 KiB is parsed on the loop: at each change, and at each read if their own account has no link.
