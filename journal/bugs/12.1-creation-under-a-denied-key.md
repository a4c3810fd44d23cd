# 12.1: A creation under a denied write's key answered 404

**Found by** the tester of the fixes to reads, a model. A bot posted to a name, got 404, and then created it under the same key.

**Cause.** Since 1.9's fix a denial uses up its key. An outsider's other requests under that key all got `not_found`, which makes no sense for a creation.

**Fix.** A creation gets `key_reused`, whether or not the name is taken.

**Test.** `FinalAnswersTest.aCreationUnderTheKeyOfADeniedWriteIsToldThatTheKeyIsUsed`.

**Cost.** None. The bot still needs a new key, which it did not in 0.2.0.
