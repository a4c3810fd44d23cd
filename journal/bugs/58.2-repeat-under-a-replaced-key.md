# 58.2: A held edit was saved under a revoked key

**Found by** a tester, a model, on the real programs. A link came back for less than a round trip, and failed again for six minutes. Meanwhile the author's domain replaced and revoked its key as the manual says.
The host, which did not yet have the list, saved the edit under the old key, and the history then failed `verify`.

**Cause.** The link repeats a packet's bytes, and a new connection waits 30 minutes for its first answer. Keys have five minutes of grace.

**Fix.** One on each side, since either may run 0.3.0.

- A stalled connection ends if its domain has changed its key since it began. All that it held is then made and signed again: submissions, heads, refusals and vouchings alike.
- A host ignores a submission whose key is older than the one that sealed the peer's last frame. That means "not now", and the repeat is signed anew.

**Not chosen.**

| Option | Why not |
|---|---|
| Less patience than the grace | Slow links need it: [4.6](4.6-slow-links.md). |
| End every connection at a new key | A failover's cost for each rotation, though only stalled ones hold anything old. |
| Judge by the newest key that the host knows | A peer's node that lacks the new files could then save nothing. |
| Drop frames that were long on their way | A large paste on a thin link looks the same, and would never be saved. |

**Looked at and left.** A host's backlog also holds signed deltas. It dates them on arrival, but a later entry raises their key time.
With 1,000 held pastes, six domains and 50 kbit/s, that raised none of the signed entries by more than 4 s, and the history verified.

**Tests.** `ReplacedKeyTest` has one case for each side, against a scripted peer that takes no care. Both failed before.

**Cost.** After a rotation, a link's first stall of 3 s costs a new connection. A keystroke that is overtaken by the new key is sent again after 2 s.
An edit that is already inside the relay, and stays there for longer than the grace, must still be acknowledged.
