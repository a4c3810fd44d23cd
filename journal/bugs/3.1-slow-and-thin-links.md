# 3.1: A slow relay delivered nothing, and a paste blocked a thin link

**Found by** the federation tester, a model, with a delay of 6 s, and with 250 kB on 0.5 Mbit/s.

**Cause.** A connection ended after 3 s of silence, with all that was on its way, and the next had the same patience. Round trips over 10 s were never measured.

**Fix.** `Patience` outlives connections. It grows fourfold with each that dies, and waits 30 minutes for the first answer on a new or failed link. `Delays` takes any round trip that fits in the connection's age.
Whether users are told that a peer is unreachable no longer depends on the connection's end, but on answers, which also covers a one-way outage.
Relatives: the wait for signer info, the repeat of a large delta, and the sweep that forgot a stranger in the middle of a slow handshake.

| In the simulation | First edits cross both ways | With new leaders | Later ones |
|---|---|---|---|
| Delay of 3 s | 6 s | 15 s | 6 s |
| 30 s | 93 s | 150 s | 60 s |
| 5 minutes | 903 s | 1,500 s | 600 s |
| 255 KiB on 64 kbit/s | 219-302 s | | |

**Test.** `SlowLinkTest`. The random simulation now draws such links (`PoorLinks`).

**Wrong guesses.** Growth alone took 42-52 minutes at 5 minutes' delay, because each dead connection's offers kept arriving and replaced the next.
Long patience for *every* unanswered connection stalled on a peer that ignores it (`CreditTest`). Two ends that each hold a connection which the other has replaced used to rely on the 3 s, and now answer each other with an offer.
That answer then kept a dead connection alive for ever, where one end had retired an id that the other still held (seed 51105, one of 2,100). An end that gets no answers now takes such an id back.

**Cost.** The first timeout is unchanged. After an outage the next connection outlives more silence, until it has been prompt for a minute.
