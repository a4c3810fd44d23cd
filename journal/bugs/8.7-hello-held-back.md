# 8.7: A client with many conversations never connected again

**Found by** the second clients tester.

**Cause.** A first frame of over 1 MiB was held back until the welcome, with `Hello` in it.

**Fix.** The frame with `Hello` is kept small, as in 4.6.

**Tests.** `client.test.ts`: "sends Hello, however many conversations it has to open".

**Cost.** None.
