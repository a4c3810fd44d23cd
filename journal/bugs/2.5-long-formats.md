# 2.5: Formats of a long message froze every node

**Found by** the API and storage testers. A format of four million items is 110 bytes and a tenth of a second. Eighty at once stopped a domain, and each later load repeated them all in one turn.

**Cause.** Pacing, checking and storing all took an entry's size for its cost.

**Fix.** `Effort` estimates the items that a delta touches and the attributes that it merges. The host logs such deltas as pastes, with a rest after each. A follower checks them a few at a time.
A document is stored once the work since its last save is large, also before it leaves memory.

**Wrong guess.** One to a round seemed enough. Rounds then followed each other without a gap, and an HTTP write, which waits for several, still took 5 s. Hence the rest.

**Tests.** `LongFormatsTest`, and two in `DocumentSaverTest`.

**Cost.** A host takes about three whole formats of the longest message a second. A store from 0.2.0 that holds many unsaved formats replays them once more, in one turn.
