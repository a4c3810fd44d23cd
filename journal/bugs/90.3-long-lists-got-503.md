# 90.3: A long list of passwords, or a large group, got 503 on every try

**Found by** the tester of the fixes of access, a model. With nodes 20 ms apart, a list of 350 accounts never went through.

**Cause.** Each account was looked up behind its own barrier, and those added up to the 6 s after which [a write counts as given up](81.5-calls-that-were-given-up.md). A group's members, written 128 at a time, met the same limit halfway.

**Fix.** One read finds all of a list's hashes. A group's call goes on, however old, while the group's row is the one that it wrote: every later call rewrites that row, so there is nothing to undo.

**Test.** `long_list_of_passwords_always_gets_503.py` and `LargeGroupTest`.

**Cost.** None.
