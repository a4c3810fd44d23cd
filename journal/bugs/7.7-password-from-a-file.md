# Bug 7.7: `--password-stdin` set another password than the file's

Found by the operator's tester. From a file with a byte-order mark, in Windows-1252 or in UTF-16, the command succeeded, and the password did not sign in.

**Cause.** The reader kept the mark and replaced malformed bytes.

**Fix.** The mark is dropped, and input that is not UTF-8 is refused. **Test.** `PasswordInputTest`. **Cost.** None.
