# 6.6: A host can call a silent owner's domain undelivered

**Found in** the project's own records. It was reasoned about, and not run: it takes a dishonest host.

An honest host says `undelivered` only when an invitation is ordered while it has no root for that domain. Only an owner can set an owner, and that owner could remove them anyway.

**No fix is possible** while a conversation whose owner is at a mistyped domain can be taken over. Take two runs. In one the host has no root, and gets it after the takeover. In the other it has the root, and lies.
Every follower gets the same signed history in both, the owner's domain included. Having that domain write once when it is invited does not help, since a host may withhold any edit. Asking it directly does not either: followers need no root for it, and must all accept the same histories.

A second look tried three more ways.

| Way | Why not |
|---|---|
| A stricter rule: no takeover after `undelivered`, or no leaving until the new owner's domain has written | Honest hosts of 0.2.0 have stored such histories, and still make them. Entries name no release, so a dishonest host sends the same bytes. |
| The owner's domain rejects the statement if it had the invitation earlier | The host sends both in one segment, as `FalseStandingTest` does, and as an honest host does once it has the root. |
| It rejects the statement if the host was in touch with it at that entry's time | The host chooses that time, and may honestly have removed the root and added it again. It would also stop only the victim's copy. |

docs/trust.md now lists this among what a dishonest host can do.
