# 6.2: A restore gives access back (open)

**Found in** the project's own records, and shown on the real programs. After a restore over intact data, someone who had been removed from a conversation within the domain read new text, and so did a disabled account. A removal that a follower held stayed in force.

**Cause.** Nothing reads the data that a restore sets aside. Where that is lost too, and no follower holds the change, nothing is left to know it from.

**No fix was tried, for lack of time.** The three nodes' set-aside stores differ, and their restored stores must not. So what they know has to go through the log, before the domain serves: each node would propose the account rows of a higher generation, and the removals.
A server cannot write a removal into a history, so it would need a bar of its own beside `Invitations`.

**Test.** `RestoredAccessTest`, expected to fail.
