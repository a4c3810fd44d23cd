# 81.7: A deactivation missed the account to which a link had moved

**Found by** the access tester. After `unlink` and `link`, SCIM confirmed a leaver's deactivation and deletion, and her token read on.

**Cause.** A resource stays with its first account, and an unchanged `externalId` was not looked up.

**Fix.** `active` and `DELETE` also act on the account that is linked to the stored `externalId`. Moving the resource was rejected, since the first account may have a password and would then outlive its person. A link may no longer move between two provisioned accounts, where one user's update would enable the other, nor take a leaver to an enabled account.

The tester had also seen a `PUT` ignore `active` inside an object named for the core schema, and `members` that was null or had its full name. All three now count.

**Test.** `ScimTest.aDeactivationFollowsALinkThatHasMoved` and `aPutMayNameTheCoreSchema`. Both failed before.

**Cost.** The name and groups still stay with the first account.
