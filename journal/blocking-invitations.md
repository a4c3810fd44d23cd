# Blocking invitations

## The problem

One account put 100 conversations into a stranger's inbox in 4 s, and could add again whoever left. The host orders invitations, and may be the sender's own, so only the guest's domain can protect them.

## Options

These were compared by reasoning.

| Option | Verdict |
|---|---|
| The host refuses | It would have to be told whom everyone blocks, and a 0.3.0 or hostile one would not. |
| A new standing, `declined` | Followers that run 0.3.0 would reject the history. Stating `unknown` would be untrue. |
| Filter the inbox as it is read | Unblocking would release the whole flood, and the domain would go on fetching it. |
| **Bar it as the invitation is applied, and then leave** (chosen) | `Access.isBarred` already guards reads and lists, so it is never seen. The departure is an ordinary delta, which any release takes. |

Only being added counts. Otherwise someone who is blocked could put a person out of a shared conversation by changing their role.
For a guest who was made the last owner, the server [names an heir](bugs/93.7-blocked-inviter-kept-the-last-owner.md).

A block has a time, which is compared with the log entry's. Rows may be ahead of the log after a crash, and a node would otherwise bar, alone, an invitation that came just before the block.
So a block that is made through a node with a fast clock begins that much later.

The inviter's own domain also has [a limit](inviting-strangers.md).
