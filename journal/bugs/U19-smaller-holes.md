# U19: Ten smaller holes

**Found by** reading the journal and the guides. A model judged each by what a user would expect.

| Hole | Verdict |
|---|---|
| A lagging node passes on an ended token's cursors. | Closed earlier: `EndedTokenTest.aNodeThatIsBehindPassesOnNoCursorOverIt`. |
| An old list revives a token that 0.1.0 revoked. | Closed earlier: such an account takes an unknown token only with `new_tokens`. |
| A proxy logs a hook's secret. | The guide's nginx block did. It now turns the access log off for hooks. |
| A block does not silence mentions. | As expected. The app calls it "Block invitations", and whoever blocks a domain's invitations still needs its alerts in a shared conversation. |
| Deleted files stay readable. | As expected. Participants can read every earlier version, and undo needs the bytes. |
| `origin` and `copied` can be forged. | As any quotation can. The message is shown as its real author's. |
| A peer learns a name by inviting a guessed address. | That is how an honest inviter sees whom they invited. No server can tell a guess from knowledge. |
| A flood displaces a handshake or a probe. | No fix is possible. Until it has authenticated, a peer differs from a flood only by its address, which is used already. |
| After a restore, a refusal's delay can show that a large conversation exists. | Only to an account whose address is listed in it. The document must be read, or [a saved delta would be refused](43.2-delta-of-a-later-account.md). |
| A page may connect anywhere if nodes go by IP address. | No fix is possible that lets it reach added nodes, since a policy cannot name a range. `PagePolicyTest` has a case that is expected to fail. |

The flood and the delay have no test, since either would have to assert a time.
