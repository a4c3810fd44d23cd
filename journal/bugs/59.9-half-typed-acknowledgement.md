# The alert bot took a half-typed word for an acknowledgement

**Found by.** A tester, a model that did not write the code.

**Cause.** Each keystroke is a version, so "acking is not possible" passes through "ack", which matched `ack\b`.

**Fix.** "ack" counts at once when something other than a letter or digit follows it. Alone, it counts once it has stood for 10 s on a live copy.
Between changes the time is the host's, so a bot that is run again judges the history as it did before.

**Options.** Always demanding a following character needs no clock, but would ignore the commonest answer, a bare "ack". Reading the present text instead of the version's only narrows the race.

**Cost.** A bare "ack" takes 10 s and up to a heartbeat longer. Someone who stops for that long after exactly those three letters has acknowledged.

**Test.** `HttpApiTest.theAlertBotTakesNoHalfTypedWordForAnAcknowledgement`.
