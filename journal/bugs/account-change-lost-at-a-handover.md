# A change of accounts that met a new leader got 503 after ten seconds

**Found by** CI on a busy machine: `NamesTest` was told "the leader did not answer" for a list of names, and `TokenApiTest` got a 503. Nodes there are often declared slow, and hand over. The first guess, that indexing names in the background had starved the call, had no evidence for it.

**Cause.** A change is sent to the leader once, since a late repeat could undo a newer one. If that leader went before logging it, nothing happened until the request's ten seconds were over.
In `AccountsAcrossLeadersTest`, 4 of 40 moments of the leader's death did so. The nodes' logs from CI were not kept, so it is likely, and not shown, that both failures had this cause.

**Fix.** When a later term has a leader, the node waits for a barrier. What it sent in earlier terms has then been applied, or never will be. `Leadership.offer` reports the rest as not taken, and the change is filled in again, which also checks that its caller still waits.

**Left.** The operator's other commands, and the map's, still wait out the ten seconds. So does a change whose note is lost while the leader stays.
