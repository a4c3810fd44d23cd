# A hook refused real line breaks, and multipart forms

**Found by** the tester of public reports, a model, with the bodies that shell scripts and PHP send.

**Cause.** The JSON was read strictly, and a form was known only by `payload=`.

**Fix.** `SlackJson` allows control characters in strings. `HookBody` reads multipart forms with Netty's decoder, and takes a lone `%` for itself.
A form with other fields is refused with that cause. So is one whose escapes are not UTF-8, which used to be saved with replacement characters.

**Test.** `OtherFormatsTest.aPayloadIsTakenAsScriptsWriteIt` and `whatCannotBeReadIsRefusedWithItsCause`.

**Cost.** None.
