# 32.5, 32.10: A private reply took an outsider, or nobody

**Found by** the tester of the browser's fixes. A private reply with someone whose invitation to the parent was held took an outsider (32.5). One that was opened from a search took nobody offline (32.10).

**Cause.** The check was skipped where the server listed no parent, which it does until it has everyone in the parent. Offline it used the sidebar's list, which a search replaces.

**Fix.** The check goes by the reply's own attribute. It is skipped only if the server lists no parent, and the account cannot read the one that is named. The inbox keeps its unsearched list through a search.

**Tests.** `invitations.test.ts`: "listed without its parent" and "that a search found".

**Cost.** The app also keeps outsiders from a reply that has stopped counting as private because someone left the parent. During a search the inbox makes one more call, at most every 3 s.

**Left.** The banner still follows the server's word, so it is missing while that invitation is held.
