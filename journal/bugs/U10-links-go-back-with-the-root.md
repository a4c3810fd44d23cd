# U10: Links went back with an overridden root

**Found by** reading the journal against the operator's guide. In the test, a disabled person whose link was newer than the root's disks signed on as a newcomer.

**Cause.** A root that has gone back takes the accounts' rows from another shard. The rows by which it finds links, names and locks are its own, and were left as they were.

**Fix.** It works them out from each account that it takes, with the code that any change uses. That also removes the record of a user whom SCIM has deleted.

SCIM's newer records, its groups, and doubts about roles exist only at the root, so the override loses them as it does that shard's conversations. Keeping them would mean copying every group to every shard. The guide now says to have the directory send everything again.

**Test.** `WentBackTest.aRootThatWentBackStillKnowsADisabledPersonByTheirLink`, which failed before.

**Cost.** None outside an override.

## A newer user could not be deactivated

That loss also kept a leaver in. The account came back and its record did not, so the directory's `active: false` or `DELETE` got 404. A restore did the same to an account of the backup that had been provisioned since.

From format 5 such an account gets a bare record under its old id. No query finds it, so the directory can also make the user anew. The test is `WentBackTest.theDirectoryCanStillDeleteAUserWhoIsNewerThanTheRoot`.

Groups still go back, as all else that only the overridden shard had. They give no access, and no other disk has them. `aGroupOutlastsARootThatWentBack` is expected to fail.
