# 37.7: After a disowned loan, the repeat of a held edit answered `key_reused`

**Found by** the tester of the loans, a model.

**How it showed.** An HTTP edit against a borrowed version was held, and then refused by a host that lacked that version. The same request again was called another request.

**Cause.** A repeat is recognised by making its delta again, which needs its base. The cut had taken that, or given its number to another entry.

**Fix.** If the base may have been cut, and the key's delta is held on a lost base or was refused with `bad_base`, the repeat gets that answer (`Write.onLostBase`).

**Test.** `RestoredFollowerTest.theRepeatOfAWriteOnSuchABranchSaysThatItWasRefused`, and `7bc1dc8d:finds/operator/disowned_loan_calls_a_repeat_another_request.py`.

**Cost.** In that case another request under the same key gets the first one's answer too, and not `key_reused`. Nothing of it is applied.
