# 102.8: An open stream showed a blocked person's invitation

**Found by** the tester of access, a model. In one backlog Ann removed Bea, and Mal, whom Bea had blocked, added her and wrote. Her open stream gave his text.

**Cause.** A viewer went past its removal if the document listed it again, though that invitation was declined.

**Fix.** It goes on only if `Access.admits` says so, as for any read. That holds too for one that is resuming, and for a would-be creator whom someone else was quicker than.

**Test.** `BlockedInvitationsTest`, opened and resumed, which both failed before, and `open_stream_shows_a_blocked_persons_invitation.py`. The creator's case has no test.

**Cost.** None.
