# Holds and retention ran from the wrong moment

**Found by** two testers, which are models, with libfaketime on real processes.

| How it showed | Cause |
|---|---|
| A hold of two days kept nothing after its domain had been off for three, or was restored from an older backup. | The erasure was dated by steady time, which lags by an outage. The hold ends by proven time, which a new key moves at once. |
| Retention erased a conversation that was a minute old, after its leader's clock had been 40 days slow. | An entry's key time is capped by the wall clock, so neither of its times was right. |
| One post under a fast clock kept a conversation for years, and its author could erase it for as long. | Its shown time counted. |

**Fix.** An erasure is dated by the later of the wall clock and proven time. Whenever a leader gives out a time while those two differ, `WrongClocks` logs, for that hour of shown times, the latest that it can truly be. After a jump ahead that is what the clock would have shown. Under a slow clock it is unknown, until the clock and proven time agree again. Every period goes by that.

| Option that lost | Why |
|---|---|
| The later of steady and proven time | Both lag if the key comes after the erasure. |
| The key time of a post whose shown time is ahead | It lags by an outage, and an outage is when clocks go wrong. |
| A time in each conversation's row | It needs a field in every order, and does nothing for erasures. |

**Test.** `WrongClockErasureTest`. Five of its six stories failed before. The sixth shows that dating by the wall clock does not let a fast one keep text for years.

**Cost.** The rows need format 7. While proven time lags, a shard that takes edits logs one row every five minutes. A period may begin up to six hours after a wrong clock was put right. A keystroke pays one more reading of the clocks.

**Still open.** A conversation has one date for all its erased messages, since each blank history covers all spans. So under a hold with `--days` each erasure keeps the earlier ones anew. To mend it a domain must keep each signed plan, and blank by an older one. `timed_hold_never_ends_while_messages_are_erased` shows it.

**Beside it,** each setting of any period put off the next look by a minute, so a program that set one every 30 s stopped all retention. Now only that period waits its minute. A seventh story shows it, and failed before.
