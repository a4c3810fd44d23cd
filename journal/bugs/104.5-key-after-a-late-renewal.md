# 104.5: A key that replaced one in early use cut the domain off

**Found by** the tester of the operator's tools, a model. After an expiry, the next key is used at once, an hour before its start. The steps for a leak within that hour stopped all traffic until the peer imported the list.

**Cause.** Peers seal to the key that starts last. The replacement started before the revoked key.

**Fix.** A new key starts no earlier than one that peers may have met. Of keys that start together, a node uses the newest, as peers of every release already do. `keys rotate` says "takes over now" when that is so.
Ordering keys by serial number instead would not have helped with peers of earlier releases.

**Tests.** `FileKeyringTest.aKeyThatTookOverEarlyIsReplacedByANewerOne` and `new_key_after_a_late_renewal_cuts_off_peers.py` failed before.

**Cost.** While a key is in early use, a delay that ends before its start is not kept: the new key takes over at once. Until that start, `keys list` shows the replaced key as "starts at", and `revoke --unused` takes it.
