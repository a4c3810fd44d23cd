# 2.13: A blocked domain was still sent hellos

**Found by** the federation tester, a model.

**Cause.** Sealing looked at the block, but hellos are not sealed.

**Fix.** `Links.greet`, which both the prober and a new connection to the relay use, looks at it too.

**Test.** `BlockedDomainTest`. **Cost.** None.
