# 38.7: A private reply whose parent the sidebar lacked took an outsider

**Found by** the tester of the changes of participants' turns.

**How it showed.** As [32.5](32.5-private-reply-with-a-newcomer.md), with 45 newer conversations, and the server stalled for 3 s at Add. Someone who was not in the parent was added, and read the reply.

**Cause.** Without the server's answer, the check passed if the inbox listed neither the parent, nor the reply as having one.

**Fix.** Without the server, only an inbox that lists the parent can vouch for anyone.

**Tests.** In the browser, "a private reply whose parent the inbox lacks takes nobody without the server". `7bc1dc8d:finds/clients/private_reply_to_an_unlisted_parent_takes_an_outsider.mjs`.

**Cost.** Offline, a conversation that names a parent which the account cannot read takes nobody, and says so. Online it does, as before.
