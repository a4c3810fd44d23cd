# Ending an account's tokens

## The problem

A new password ended only sign-ins, only through the command, and one call at a time. Whoever had stolen the
old one could keep a token that they had made with it. The manual covered this with advice.

## Options

- **Delete the account's token rows with the change.** Rows are written unconditionally, so a token whose
  issue was checked just before the change is committed just after it, and survives. A thief who issues tokens
  in a loop would win that race. Changing 2,000 accounts could also delete more rows than a log entry holds.
- **Delete them while applying the entry.** The late token still survives.
- **A generation in the account and in each token** (chosen). A token takes the generation from the same read
  that checked the password or the token that asked for it. A change is one row, and the late token is born
  invalid. Old rows have generation 0 on both sides, so they stay valid. Dead rows go when the account next
  gets a token.

These were compared by reasoning; `ProgramTest` plays the race.

Users cannot change their own password. With unconditional rows, a thief's change could overwrite an
operator's `disable`, so that needs a conditional write first.

A restore ends every token too, because a backup cannot know of later revocations. It cannot know of later
passwords either, but ending those would lock everyone out until the operator had reset each one.

A node at first believed its own store when that knew a token, and asked for the latest commit only when it did not.
The independent checker paused a node, changed a password through a sibling, and then got a welcome and a saved edit
out of the paused node with the old token, in 3 of 9 trials. Every hello now waits for the latest commit. A connection
that was already open on such a node can still submit until that node has caught up.
