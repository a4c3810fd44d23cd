# 28.1, 28.2, 28.3: As a link healed, stale answers said `live`

**Found by** the third record tester, an independent model. They follow [5.2](5.2-inbox-goes-back.md), [5.4](5.4-live-without-the-hosts-word.md), [15.1](15.1-live-after-a-repeated-outage.md) and [26.1](26.1-read-after-a-resume.md).

**How it showed.** After one outage, a read gave version 21,465 of 40,001 as `live` (28.1). An inbox entry that was 31 s old did the same (28.2). Sockets were told `live`, and then `catching_up` (28.3).

**Cause.** The state was the copy's at the moment when an answer ended, while the document was from earlier. The inbox had two exceptions for that, and other reads had none.
And when a host turned from unreachable to lacking, a copy that the node had not asked about counted as complete.

**Fix.** One rule, in `Freshness`, serves every HTTP read, export, inbox page and search: an answer is `live` only if its copy was seen to be live after the call began, it shows at least the version that the copy had then, and nothing speaks against the copy at the end.
It replaces the allowance of 200 versions and `wasHeldBack`. Typing does not break it, since what comes after that moment does not count.

A socket or stream that was told of trouble is told `live` once its node has the domain's latest commit, and it has been sent all that the copy had then.

The copies of a host that returns are unconfirmed until the leader has answered for each, or nothing of that host's is lacking.

**Relatives, found by reading.**
- A fetch ended when its last segment was proposed, so the leader called the copy complete before the commit. It now counts until then.
- A socket that was still being sent what it had missed was told `live` at once.
- A read by someone whose invitation was still on its way did not ask the host for the rest.

**What was not done.** Doubting every copy whenever its host lacks anything would be simpler. But one late fetch, or a failover during typing, would then flash a notice in all of that host's open conversations.

**Test.** `CopyStateTest`, from `aSocketIsToldLiveOnlyAfterAllThatAnOutageHeldUp` to `aConversationInWhichPeopleAreTypingIsLive`. In `7bc1dc8d:finds/record/`: `read_during_a_catch_up_is_stale_but_live.py`, `inbox_entry_from_before_a_catch_up_says_live.py`, `open_conversation_says_live_as_a_link_heals.py` and `read_as_a_link_heals_says_live.py`.

**Cost.** One more round trip within the domain for a read that had to ask, and before a socket hears `live` again. A page of the inbox is made twice if a copy that had to be asked about changed meanwhile.
A read that began during a catch-up says `catching_up` even if it has everything. On a keystroke's path there are two more tests of a flag.
