# 80.10: Behind nginx, a cut zip passed for whole

**Found by** the tester of the API, a model.

**How it showed.** With nginx speaking HTTP/1.0 over TLS, curl exited 0 with a part of the archive.

**Cause.** As in [63.2](63.2-curl-behind-nginx-over-tls.md): only a length lets that reader tell, and the zip had none.

**Fix.** For such a reader it is made twice, first for its length. Both times use the same look-ups, so a file that arrives between them changes nothing.

**Test.** `ProxyTest.aZipHasItsLength`.

**Cost.** Only in HTTP/1.0: twice the reading, and silence during the first.
