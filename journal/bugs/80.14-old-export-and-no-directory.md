# The rest of 80.14: A new node lacked revocations while the directory was down

**Found by** the tester of a rollout, a model, by reading. A node with an old export of keys led its domain, and sent new text to a retired member.

**Cause.** Each node learned only from the directory's web server.

**Fix.** A node keeps the signed file that it took last. One that cannot fetch asks its siblings each second for a later one, and checks it as it would any. Passing on `learned.pem` would have been simpler, but that is not signed, so one leaked node could have planted roots for good.

**Test.** `DirectoryRulesTest.aNewMachineTakesARestartedSiblingsFileWhileTheDirectoryIsDown`, and `new_node_hears_a_retired_member.py`.

**Cost.** One more file in the keys folder. A node still goes by its export for the second or two until a sibling answers. A sibling of 0.4.0 does not answer, and a file that has expired, or has over 16 MiB, is not passed on.
