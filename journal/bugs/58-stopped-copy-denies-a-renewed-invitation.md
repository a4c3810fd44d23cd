# A stopped copy denied an account that had been invited again

**Found by** reading, and then shown in the simulation: reads and writes got 404, and the write's key kept it.

**Cause.** An account that is newer than its invitation is barred until it is invited again. The host lists the address either way, and a stopped copy gets no new invitation. So the follower always said "outside".

**Options.**
- Always say that the copy is stopped. A barred account could then tell that the conversation exists, which is [43.2](43.2-delta-of-a-later-account.md) again.
- Go by the standing in the host's document. A wrong guess: an invitation does not clear `unknown`, only the follower's statement does, and a stopped copy makes none.
- Compare the invitation's time with the copy's. It depends on a restored host's clock.

**Fix.** The host names the version and hash of the address's last invitation (`invited_by`). The account stays outside only if the copy has that very entry. Otherwise it is told that the copy is stopped.
The host searches the last 256 KiB of history, and else names where it gave up, which serves as well if the copy reaches that far.

**Test.** `StoppedCopyTest`, with such an account both as a guest and as a stranger.

**Cost.** Two optional fields. If the host runs 0.3.0, or has written more than that since the stop, a barred account gets 503 where a stranger gets 404.
