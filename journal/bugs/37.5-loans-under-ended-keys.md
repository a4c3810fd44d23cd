# 37.5 and 37.6: A loan stopped at what the host signed with a key that has ended

**Found by** the tester of the loans, a model.

**How it showed.** A lender's export was intact, but a restored follower took none of it. In 37.5 the host had backdated a revocation and gone on under a new key.
In 37.6 it had revoked its keys on closing down, and an author's root rested on its word.

**Cause.** A loan was judged as if a live host had sent it. That host signs old heads and vouchings again with its present key, and a lender cannot.

**Fix.** At a head whose key does not count, `Borrowing` reads ahead along the hashes. If it comes to a head that counts, it takes the segments on the way. A lent vouching must hold at its entries' time, and not now.

**Test.** `RestoredFollowerTest.headsOfARevokedKeyAreTakenOnlyUnderALaterOneThatCounts` and `theHostsWordForARootComesWithIt`.
`7bc1dc8d:finds/operator/loan_stops_at_heads_of_a_revoked_key.py` and `loan_refuses_the_word_of_an_ended_key.py`.

**Cost.** Such segments cross the relay twice, and at most 262,144 in a row are read ahead. A domain whose last participant was removed under the revoked key gets no later head, and so none of them.
