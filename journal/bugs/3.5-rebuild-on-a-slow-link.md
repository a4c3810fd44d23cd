# A rebuild never ended on a slow link

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** At 10 Mbit/s it reached 3 MB, changed donor and began again.

**Cause.** Each repeated request was answered with the whole slice, and patience was fixed.

**Fix.** A repeat gets a few bytes, which arrive after the slice; only if they arrive without it is it asked for again. The first slice is an empty offer. A donor that is still reading says so, requests go on while the own disk is busy, and patience grows with the slowest slice and doubles after a failure.

**Test.** `SlowNodeTest`: two slow links, slow donors and a slow own disk. All fail on 0.2.0.

**What went wrong on the way.** At 250 bytes a second the short answers alone filled the link, so repeats now slow down.

**Cost.** One more round trip for each rebuild. It must still end before the leader has written 8 GB of log.
