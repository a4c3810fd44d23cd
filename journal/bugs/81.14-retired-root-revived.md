# 81.14: Accepting a new root revived the retired one

**Found by** the tester who rolled out two domains by the guides. After `directory accept`, the server under the stolen root was back on the relay, and read and wrote.

**Cause.** Retirement was kept by name, and one listed root made all of a name's roots count.

**Fix.** `DirectoryTrust` decides each root. TLS and seals refuse a retired one, and `trust list` marks it. Its history still verifies. A relay's retired root is dropped, since no history needs it.

**Test.** `DirectoryRulesTest.aRetiredRootStaysSoWhenItsNameGetsANewOne`, which failed before. That class's `hears` now opens a real greeting, where it had asked only about the name.

**Cost.** A look into an empty set for each frame. A server under an endorsing root is cut off as soon as the keeper lists its successor.
