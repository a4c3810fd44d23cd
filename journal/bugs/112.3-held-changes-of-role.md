# 112.3, 112.5, 112.8: A change of role was judged without the author's held writes

**Found by** the tester of records, a model, with the host out of reach.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 112.3 | Bob made Dan a reader, and then an editor again. The owner had removed Dan meanwhile, and the second write added him. | `RoleMarks` took the role that the copy lists for an invitation, and left the mark out. | It is a change if the author holds another role for that person. |
| 112.5 | Bob removed Dan and invited him as a reader 30 times, past the limit of 20. | The copy still listed Dan as an editor, so each passed for a lowering. | After the author's held removal it counts as an invitation. |
| 112.8 | A successor took along an owner whose demotion and removal were both held. | `Remaining` judged each held change by the copy's roles. | It also goes by those that earlier held changes leave. |

**Tests.** The tester's three scripts, which it saw fail, and a case in `HeldOrderTest` for 112.3.

**Cost.** Each change of people walks the conversation's outbox.
