# 59.12: A change of password succeeded with a wrong current one

**Found by** a tester, a model.

**How it showed.** With the token that had last changed the password, a call with any `current`, and the present password as the new one, answered 204.

**Cause.** A repeat was recognised by its token and its new password alone.

**Was the guess counted?** Yes, by reading: the wrong `current` was charged, and so was a wrong replacement. So it bought no more guesses than signing in does. The answer was still untrue.

**Fix.** The account's row has an HMAC of the old password under the token, in place of the token's id. Only a call with both is a repeat.

**Not chosen.** Keeping the old password's hash would leave something to crack in every backup. An HMAC of both passwords would save the second check, but would let whoever has the store and the token try the present password at speed.

**Test.** `TokenApiTest.onlyTheTokenThatChangedAPasswordMayRepeatThatAndItEndsNothingMore`.

**Cost.** During a rolling upgrade, a repeat through a node of the other release gets 403, though the password was changed.
