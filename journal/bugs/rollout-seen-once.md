# What the testers of a rollout and of access saw once

**Found by** those two, both models. These are their lines that no other file here answers.

| How it showed | Cause and fix | Test |
|---|---|---|
| A domain blamed its peers for its own revoked key. | The list had gone only to the keeper, whose word about one's own domain is dropped. It still is, but a revocation of ours that the node's file lacks is now a problem. | `DirectoryRulesTest` |
| A relay with a revoked certificate said `working`. | It looked only at the expiry. | `MonitorTest` |
| `LAST ERROR` said "is blocked" of a healthy peer. | Nothing cleared it. A new connection now clears the reason for which frames were turned away. Offences stay. | `BlockedDomainTest` |
| `keys list` dropped a replaced certificate's name. | The name came from the file. It is in the certificate too. | `NodeKeysTest` |
| A bad trust file held back a renewed certificate for users. | One `try` read both. | `NodeKeysTest` |
| `LatticeDrainStalled` could not fire for a dead node. | Only that node reported its drain. All now count them. | The rules' own test |
| The guide said that a server always leaves a blocked person's conversation. | A last owner cannot leave. The guide says so now. | `BlockedInvitationsTest` |

Two stay as they are.

- A user who is provisioned through a node without `[sign_on]` gets no link. That lets nobody in, and their refused sign-in names the subject to link. Linking at a repeat would bring back links that the operator has ended.
- A restore loses an enabled account that is newer than the backup, so the next person to sign on under its name gets the address. They get none of its conversations, since an invitation counts only for an account that came before it.
