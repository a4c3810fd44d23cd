# A confirmed read mark went back

**Found** by the API tester, an independent model, with two marks at once.

**Cause.** Each call compared with its node's store, and then logged a plain write.

**Fix.** The write names the mark that it expects. The leader judges that against its unapplied writes too, and the loser looks again. The rule for applying entries is unchanged.

**Test.** `FinalAnswersTest.aReadMarkIsNotUndoneByALowerOneThatRacesIt`.

**Cost.** One more commit for a mark that loses a race.
