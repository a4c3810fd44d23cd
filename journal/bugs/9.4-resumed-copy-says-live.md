# 9.4: A resumed copy said `live` though its host had lost its versions

**Found by** the second record tester, a model. It lasted 30 s.

**Cause.** `resume` lifted the stop at once, while the fetch that would find the fault again was resting.

**Fix.** From format 3 on, `resume` only drops the evidence of a fork. The copy stays stopped until the host's answer or history agrees, as after any other stop.

**Test.** `EndedRecoveryTest.aResumedCopyStaysStoppedUntilItsHostAgrees`.

**Cost.** A resumed copy is live a round trip later, and not while its host is away.
