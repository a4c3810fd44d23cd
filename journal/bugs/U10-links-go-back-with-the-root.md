# U10: Links went back with an overridden root

**Found by** reading the journal against the operator's guide. In the test, a disabled person whose link was newer than the root's disks signed on as a newcomer.

**Cause.** A root that has gone back takes the accounts' rows from another shard. The rows by which it finds links, names and locks are its own, and were left as they were.

**Fix.** It works them out from each account that it takes, with the code that any change uses. That also removes the record of a user whom SCIM has deleted.

**Test.** `WentBackTest.aRootThatWentBackStillKnowsADisabledPersonByTheirLink`, which failed before.

**Cost.** None outside an override.

## A newer user could not be deactivated

That loss also kept a leaver in. The account came back and its record did not, so the directory's `active: false` or `DELETE` got 404. A restore did the same to an account of the backup that had been provisioned since.

From format 5 such an account gets a bare record under its old id. No query finds it, so the directory can also make the user anew. The test is `WentBackTest.theDirectoryCanStillDeleteAUserWhoIsNewerThanTheRoot`.

## Groups and attributes went back

So someone who had been taken out of a group was in it again, and was invited with it. The last holder of a link that nobody has now went back too.

**Fix.** From format 5, each write to those tables is also logged as a *spare* (`account.Spares`), which every shard copies as it does accounts. A root that finds a spare to differ makes that write again.
Giving every shard the tables themselves lost: shards that have split off already lack the earlier rows, so a comparison would have deleted those at the root.

**Cost.** Every shard stores what provisioning writes, and the root twice. A deleted row leaves its key. A change to a group now waits for every shard, as one to a user does, and so gets 503 while one is down. Without that, the tests still lost the last change. An override still loses what was written before format 5, and doubts about roles.

**Test.** `WentBackTest.aGroupOutlastsARootThatWentBack`, `soDoesARemovalFromOne` and `aUserWhoWasMadeAnewIsFoundByName` failed before.

## Groups from before format 5 still go back

This is open, and `UpgradedGroupsTest.soIsOneFromBefore` is expected to fail. No fix was run. A sweep could make spares of the rows that exist at the upgrade, but an earlier deletion has left nothing to make one of. The root would also have to delete each row that has no spare, and the rows that it works out after an override have none.
