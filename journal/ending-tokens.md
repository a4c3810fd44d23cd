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

A restore ends every token too, because a backup cannot know of later revocations. It cannot know of later
passwords either, but ending those would lock everyone out until the operator had reset each one.

A node at first believed its own store when that knew a token, and asked for the latest commit only when it did not.
The independent checker paused a node, changed a password through a sibling, and then got a welcome and a saved edit
out of the paused node with the old token, in 3 of 9 trials. Every hello now waits for the latest commit.

## A list that holds an ended token

Revoking deleted the token's row, so posting the same list of accounts again wrote it anew. A late repeat of a request for a token with a
chosen secret did the same. Marking only listed tokens would miss one that was issued first and listed later, and a mark in the token's own
row would be scanned at every sign-in for ever. So each deleted row leaves its key, about 40 bytes, in a table that is only looked up.
A token that is valid when its list comes again stays valid, even if the list also sets the password.

A restore leaves no such key for tokens that were valid in the backup, since posting the list again is how an operator gets programs going.

### Tokens that 0.1.0 revoked

They left no key, and only hashes were ever stored, so the store cannot tell one of them from a token that is new.

- *Refuse every unknown token for an account that 0.1.0 made.* It needs no operator, but it ends the replacing of tokens by list, which
  0.1.0 documented, for ever and for all old accounts. It would protect few, since under 0.1.0 each posting revived such tokens already.
- *Tell the operator to take them out of the lists.* Nothing says which they are, and another copy of the list undoes it.
- *The operator posts each old list once, to `/admin/ended-tokens`* (chosen). Whatever in it is not valid then gets its key, so every copy of that
  list is harmless afterwards. A list that is never posted there can still revive its tokens.

## Connections that are already open

Such a connection could still submit until its node had caught up. There were two ways in, and `EndedTokenTest` plays both.

**Through a follower that is behind.** Each delta now goes to the leader with its token's key.

- *Check when the log is applied.* This fails twice. After a crash, a conversation replays entries against accounts
  that are already newer, so nodes would disagree. And a delta for another host leaves before its entry commits.
- *A barrier for each delta.* One more round trip for every keystroke.
- *The leader checks before it proposes* (chosen). It costs one lookup in a map of verdicts, and the key is not logged.
  The leader counts account rows that it has proposed and not applied, because the call returns when the *asking* node
  has applied them.

**Through a deposed leader.** It cannot commit, but it sends deltas to their host first, and the host takes them. We found
this only while listing what the leader's check leaves open.

- *Send only after the commit.* A disk write on every keystroke's path.
- *A lease shorter than an election.* Siblings elect within 0.1 s when a connection closes, so no useful lease is short enough.
- *A lease of a second, which the call outwaits* (chosen). A leader sends early only within a second of asking a sibling
  that then confirmed it. A call that ends a token returns no sooner than a second after its node learnt of the present
  leader. So only such a call ever waits, and only just after a failover. It needs the nodes' monotonic clocks to run at about
  the same rate; it does not need them to agree.

Cursors are not checked this way. Each batch of them waits until its node has caught up.
Once it has applied the change, it closes the session and withdraws its cursor.

## Two changes at once

Account rows were written unconditionally from an earlier read. So a change with `--keep-tokens` that crossed one without
put the old generation back, and with it the ended tokens. A change now names the rows that it read, and the leader leaves it
out if one has changed. Again the leader decides and not the log's application, so a replay gives the same result.

That let users change their own passwords: a thief's change cannot overwrite an operator's `disable`. The token that makes
the change is written again with the new generation in the same entry, so its tabs keep their connections.
