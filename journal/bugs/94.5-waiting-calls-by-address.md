# 94.5: One account's waiting calls shut out its address

**Found by** the load tester. At a node without a copy, Alice's posts waited for a host that was down, and Bob, at the same address, got 503 for 15 of 20 reads.

**Cause.** That node cannot check tokens, so `Forwarding` shared its memory out by address.

**Fix.** The answering node says whose call it is as soon as it has checked the token. `WaitingCalls` moves the charge, and remembers the account for that token's later calls. A call for which its account has no room gets 503.
Sharing by token lost: made-up tokens would each get a share.

**Tests.** `ForwardingTest.oneAccountsWaitingCallsLeaveRoomForOthersAtItsAddress`, and `one_accounts_waiting_calls_shut_out_its_address.py`.

**Cost.** A hash for each call that is passed on, and one message for a token's first. Calls that a 0.4.0 node answers still count by address.
