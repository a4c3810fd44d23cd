# 153.1: An invitation overtook the deletion before it

**Found by** the testers of access and of the core, both models. Someone deleted a password and then added a person, who read it in the history for good. It took a few seconds offline, or a paste, or at a follower a keystroke right behind the invitation.

**Cause.** A host keeps only one writer's order, and an invitation has a writer of its own. Five places each had a list of the pairs to order, and each list had been extended by one bug at a time. Neither library ordered an invitation against text.
At a follower, a change got its place in `Lines` only once it was applied. A key behind it was hurried to the host before that, and so marked the change as sent, which ended its wait.

**Fix.** One rule, `AccessOrder`: a change of a participant or a control follows all that its author sent before, and precedes all that comes after.

- In both libraries, of two writers' deltas of which either is such a change, the later waits until the earlier is held or answered. Two exceptions remain. Roles of different people commute, or a thousand invitations would take a thousand round trips. And a later change waits for the *answer* to a departure, which a server sends last.
- At a follower, a change and whatever its author sends behind it stay in `Unapplied` until their commands are applied, and take their places one by one. Listeners hear of a whole log entry at once, so a key, a removal and a key in one entry had also been lined up writer by writer.
- At the host, `LocalLines` keeps the order in which its own users' deltas reach the leader, so a backlog or a paste is no longer put behind a change.
- An invitation names each writer's last unsaved deletion with a mark (`Prerequisite`). The host's leader and the follower's refuse it, as `earlier_refused`, if that was refused.

**Options that lost,** all on paper, for the refused deletion.

| Option | Why not |
|---|---|
| The invitation waits for *saved*. | One backspace during an outage keeps it on the device. Typing must then wait as well ([130.4](130.4-mention-kept-typing-on-the-device.md)), or pass it and lose its mention. |
| The follower refuses the invitations that it holds behind a refusal. | The client sends the invitation on `Held`, so it crosses the refusal more often than not. |
| The leader remembers a refusal for some seconds. | It refuses a program that has heard, and invites on purpose. A new leader forgets. |
| A field in `Submit`. | It has to pass the gateway, the tunnel and the log, and be stored in the outbox. A mark is in all those already. |

`Controls.changesAccess` was not widened to locks: `Outbox` derives a stored version from it, which siblings on 0.6.0 must derive alike.

**Tests.** `AccessOrderTest` and seven cases of `role-changes.test.ts`, seen to fail on the code before. The story of the key behind an invitation passed there at first: a short backlog leaves in one go, and so stays in order. It needed twenty pastes on a thin link.
`OrderWatch` holds random runs to the rule, and failed 8 of the first 60 seeds on the code before. The testers' three scripts are in tests/system.

**Cost.** At a follower of three nodes, an invitation was saved in 14.2 ms (0.6.0: 10.8), a removal in 14.3 (9.9), and a short post in 9.4 (9.2). Those are medians of 80 over a socket on loopback, from one run of each release, side by side on a busy machine.
The waits below are counted from the code. With nothing unanswered, a client sends at once, as before.

| What | Waits longer by |
|---|---|
| A change behind another writer's unheld typing | One answer from the client's own server: `Held`, or `Saved` at the host |
| Typing just behind an invitation | The same |
| A change at a follower, and what its author sends during its commit | One commit, since it no longer leaves while that is under way |
| A lock or a restriction at a follower | The host's answers on either side, as for participants |

An invitation is also refused if the refused edit was only a backspace or a format. A mark is about 30 bytes of history. No format or rule level changed.

**Not covered.** A server keeps only the order in which deltas reach its leader. So earlier libraries, which send one writer's backlog after another's, can still leak. If both leaders run 0.6.0, a refused deletion does not stop the invitation.
A change does not wait for another tab's or device's ordinary typing, which a tester showed as a leak: `invitation_overtakes_another_tabs_deletion`. A tab may repeat only deltas that have a turn, since any other may still be gathering, and an invitation is written before the store can say what deletions it must name. A turn for each deletion would settle the order, but puts the store on every Backspace's path. That was not tried.
Java's `resend` orders whole writers, so after a restart a mention can pass the invitation before it.
