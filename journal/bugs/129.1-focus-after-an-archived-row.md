# 129.1: After archiving, the focus went to the inbox's tab instead of the next row

**Found by** the fixer of unsteady web tests. With the page's calls answered late at random, "on a phone the focus goes" in `mentions.test.ts` failed.

**Cause.** The conversation closes when the call that archives it is answered. The socket's notice can reload the list sooner, and the row's place was then no longer known.

**Fix.** The list remembers where the open conversation's row was last.

**Test.** The same one, "with the answer late", which holds the answer until the row has gone. **Cost.** None.
