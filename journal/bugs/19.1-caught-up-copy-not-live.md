# 19.1: A copy that had just caught up said `catching_up`, and one that was catching up said `host_unreachable`

**Found by** CI: `BehindCopyTest` failed twice at its last line. On loaded cores it then failed in 3 of 6 runs, once there and twice in the second way.

**Cause.** Two, both seen in the nodes' own state.
- The first read of an unwatched copy asks the host, and the copy is not `live` until the answer is here. A host answers only after the history, and a second node's question takes one more round trip.
  Reads waited only in the first second after the question, which was long past. In the simulation the answer came up to 2.7 s after the last version, behind the repair of lost packets.
- On a link of 0.1 Mbit/s the first block takes over 4 s, and all acknowledgements queue behind it. After 3 s the host was called unreachable. That race was older, but the new wait of a second on each node had moved the test's reads into it.

**Fix.** A read that lacks only the host's answer waits for it (`Confirmation`): 3 s from the question, or 10 s from the end of a catch-up.
A copy that is known to be behind stays `catching_up` for 10 s after a host that was sending falls silent (`HostStates.mayBeSending`). Neither makes anything `live` sooner.

**Test.** `CopyStateTest.aCopyThatHasJustCaughtUpIsLive`, `aReadWaitsForTheWordOfADistantHost` and `aCopyIsCatchingUpWhileALargeBlockCrossesAThinLink`. `BehindCopyTest` is unchanged.

**What failed first.** Several simulated forms of the first test passed without the fix. They read through the node that had asked first, whose answer comes with the last block.

**Cost.** The first read after a host has silently gone takes up to 3 s instead of 1 s. A host that fails during a catch-up is called unreachable 10 s later, for the copies that are behind. Nothing on a keystroke's path.
