# 3.8: A domain that was set up again after a rotation never federated

**Found by** the federation tester, a model.

**Cause.** Peers sealed to the key that began last. `keys init` backdates its key by an hour, so the lost key stayed the newest.

**Fix.** Keys are ordered by their root's start first (`Trust.oldestFirst`). That needs no memory, so it outlasts a restart.
Sealing to whichever key the peer last showed would have let a thief of the old key read frames again.

**Test.** `FileKeyringTest.peersSealToTheNewRootsKeyThoughTheOldRootsBeganLater`.

**Cost.** A domain that goes back to its older root needs its peers to remove the newer.
