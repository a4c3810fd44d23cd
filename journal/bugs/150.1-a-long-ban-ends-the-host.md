# A ban of a long address ended its host for good

**Found by** a tester, which is a model, on 0.6.0.

**How it showed.** An owner banned an address of 123 characters. All three of the host's nodes ended, and again at every start. A partner's owner could do it, and the partner sent the delta again after a restore.

**Cause.** `Attributes` kept a key's length in one signed byte. Keys had 64 bytes at most until bans came, whose keys have up to 323. It threw while the log was applied. At 252 bytes it looped instead.

**Fix.**

- `Attributes` has two bytes for the length, so every valid operation can be held, also by the Java client.
- A document refuses a ban of over 122 characters, or its lifting, in every format and at the point where 0.6.0 threw. No replica ever got past one, so a stopped domain starts and nothing is decided differently.
- `Excess` finds such a delta by itself. The author's node denies it, which protects a host or a leader on 0.6.0. The host's leader logs only its refusal, which protects siblings on 0.6.0 from a partner that holds one already.

**Options that lost.**

| Option | Why not |
|---|---|
| Take the ban, with the longer length | A member on 0.6.0 could not replay it, and one may join any conversation of level 2 later. That needs a rule level. |
| Ban a short hash of the address | The banned person's own domain decides what they read. On 0.6.0 it would go on showing them everything. |
| Call the key malformed | The stopped logs and the partners' outboxes have such deltas, and must parse. |
| Refuse it first of all in `Draft` | An editor's such delta is `forbidden` on 0.6.0, and siblings would store different refusals. |

**Relatives.** Every narrowing cast and packed field of the document module was read. A value's length (8,192 in 15 bits), `RecentInserts`' spans (5 and 7 bits), a leaf's styles (10 bits), and writers' numbers and versions (31 bits) all hold what the limits allow. Saved forms use varints. What was not bounded was [the lists of editors](editors-of-many-messages.md), and [some deltas' work](150.5-150.6-the-work-of-one-delta.md).

**Tests.** `LongBansTest` and `ExcessTest`. `domain_that_a_long_ban_stopped_starts_again.py` stops a domain with the real 0.6.0, beside a partner that holds the delta. `long_ban_ends_no_node_of_the_last_release.py` sends it by each way into a domain of both releases.
The simulation's checker now knows that an author's own domain may refuse an excess, and with `too_large` where the document would give another code first.

**Cost.** One more byte of memory for each attribute, and two passes over a delta's steps. **Still open:** someone whose address has over 122 characters cannot be banned. The refusal names what can be done, and `LongBansTest.anyoneCanBeBanned` is expected to fail. A partner on 0.6.0 can still end a host whose leader runs 0.6.0.
