# Bug 2.17: a stranger's certificate, Protobuf or JSON froze a process

Found by the libraries tester. A certificate with a name of 44,000 marks, frames of nested unknown groups, and sign-ins with ever new JSON keys each held a loop for seconds.

**Cause.** The JDK compares names in quadratic time. Protobuf builds unknown fields, at a hundred times their size. Jackson keeps every key in a shared table.

**Fix.** `PeerTrustManager` bounds the chain before any name is compared, and `Porch` the whole handshake. `ClientFrames` discards unknown fields. Before `Welcome`, only a greeting of 32 KiB is parsed,
and the rest waits as bytes that are counted. Jackson's table is off. Without it Jackson would replace malformed UTF-8 silently, so `Request` checks that first.

**Tests.** `PeerTrustManagerTest`, `ClientFramesTest` in `simulation`, and `HttpServerTest.keepsNoKeyOfAnyBody`.

**Cost.** A body is decoded to text before it is parsed. One in UTF-16, or with a number in quotation marks, now gets 400: `""` and `"null"` had passed for a number left out.
