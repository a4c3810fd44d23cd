# 82.3: A large conversation never opened at a node without its shard

**Found by** the gateways tester. At 100 Mbit/s between nodes, 10 MB were still loading after 60 s, and 920 MB had crossed.

**Cause.** A copy's signs of life queue behind a snapshot. After 500 ms without one, the gateway turned to another copy and began again.

**Fix.** A passage is not silent while a large frame is arriving. Counting each piece as a sign would have kept a least rate, of one packet in 500 ms.

**Test.** `RemotePassageTest.aDocumentThatTakesSecondsToCrossDoesSoOnce`.

**Cost.** A copy that falls silent in the middle of such a frame is left after the tunnel's 5 s, not 0.5 s.
