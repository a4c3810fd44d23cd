# 17.4: A restored follower got nothing from other followers

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** A follower was restored while the host was gone. A fellow follower that it trusts held a later post, which it never got.
The promises say that a restored domain gets back every version that some domain it trusts holds.

**Cause.** A recovery asked only about conversations that the restored domain hosts, and a follower gave its copy to nobody but the host.

**Fix.** [Loans](../../docs/federation-protocol.md#loans): `Borrower` and `Lender`. Three things could have gone wrong with them.

- The lender's copy may lack a removal. That removal then comes after all that it holds, so its own history is enough to judge by (`ReadableEnd`).
- A domain that the host has blocked sees the host as gone, and could have read on through a lender. Hosts told their peers of such roots, which was [not enough](37.1-blocked-domain-borrows.md).
- The lender may hold a branch that the host gave up. As a fork, that would have stopped for good a copy that used to catch up. So borrowed versions are provisional, and the host's answer keeps or cuts them (`Verdict`).

**Test.** `RestoredFollowerTest`, `DishonestLoanTest`, and `7bc1dc8d:finds/operator/restored_follower_is_not_helped_by_other_followers.py`.

**Not chosen.** Holding up the recovery for loans: a host that is gone makes the operator end it anyway. Wants and a `Fetcher`: their failures stop a conversation, which no lender may do.

**Cost.** Three new parts of a packet, a command and a field of the stored row. A lender reads each of that host's histories once for each pass, in the background, and a loan takes a round trip for each block.
Readers of borrowed versions are told that they diverged if the host disowns them.
A stopped copy is not lent, and of two lenders' branches the first stays until the host returns. History is not taken past an author for whom the borrower has neither a root nor the host's word, which a lender has only if it lacks that root too.
