# U33: Tokens that should have ended were welcomed

**Found by** the checker, once, on full cores. Its record was deleted, and churn's two crossing calls were then given different passwords.

**The attempt.** `one_password_in_two_crossing_calls.py` plays the first race again, with the same two calls: one with `keep_tokens=1`, and one with no parameter. Churn's `one_password_twice` sends `keep_tokens=0` instead, which always ends tokens, so it is no substitute.
In 30 rounds, through every pair of nodes, the token ended at all three. It stayed when the keeping call had returned first, since the other then finds the password unchanged, as the admin API documents.

**Cause.** A caller on full cores can send the two in that order, so the first explanation holds up. With the record gone it cannot be proved. The server was not changed.
