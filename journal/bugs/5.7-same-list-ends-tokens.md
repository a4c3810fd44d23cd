# Bug 5.7: posting the same list of accounts ended their tokens

Found by the API tester. A list with an unchanged password ended every sign-in and token of its account.

**Cause.** Any password in a list raised the account's generation.

**Fix.** The password is tried against the stored hash, and tokens end only if the hash changes. `keep_tokens=0`, which `lattice accounts password` sends, ends them in any case.

**Test.** `TokenApiTest.aListThatComesAgainEndsNoTokenAndAChangedPasswordDoes`. **Cost.** A changed password is hashed twice.

**Relatives.** A late repeat of `POST /v1/password` ended the tokens made since; it now changes nothing. The repeat of the call that made the 1,000th token got 409, and calls at once
passed the limit; a counter in the account's row now orders them. Twenty right passwords at once got 429; checks are now charged one at a time. `TokenApiTest` has each.
