# 83.5: The limit on invitations broke programs

**Found by** the tester who reran old cases, a model. A bot that opens a conversation with the same reader for each alert was refused its 21st of the day.

**Cause.** The limit was made against people who abuse an account, and applied to every token.

| Option, by reasoning | Verdict |
|---|---|
| Higher limits, or none within a domain | Some programs invite the same people elsewhere 5,000 times. |
| Off unless the operator asks | Nobody would be protected. |
| **No limit for a token that the operator issued** | Chosen. The operator answers for that program, and can end its token. |

Tokens do not record who made them. So sign-ins are limited, and so is every token of an account that has ever made one for itself. `accounts exempt` lifts both.

**Test.** `InvitationLimitTest`. It and `InvitingStrangersTest` now use a sign-in and self-made tokens for the limit.

**Cost.** A program that signs in with a password is still limited.

## A second look

A model that had not written the fix asked whether it allows a flood.

- **It did.** Someone could choose their sign-in's own secret for a new token. That relabelled the sign-in, did not count as making a token, and so passed for the operator's. It now gets 400.
- **The operator's tokens stay free.** A program that invites the same silent people thousands of times looks just like a flood, so only the operator's word tells them apart. Issuing a token takes the same secret as `accounts exempt`.
- **A bot with a token that its user made still met the limit with a colleague.** Now no token but a sign-in counts guests of its own domain. So a user can flood a colleague with a program. They share an operator, and blocks work.

`InvitationLimitTest` has a case for the first and the last, which failed before.
