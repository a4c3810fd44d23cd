# A recovering domain gave final errors

**Found** by the operator tester, an independent model. Repeats of saved writes got 400 and 404 while a restored host waited for a follower.

**Cause.** Nothing that said "no such thing" asked whether the domain was recovering.

**Fix.** `Absence` answers 503 then, and a socket's `Open` waits. A host marks all its answers while it recovers, and followers do not count those.

**Test.** `AbsenceTest.nothingIsDeniedWhileARestoredHostRecovers`.

**Cost.** A mistyped name also gets 503 during a recovery.
