# Smaller faults in serving

**Found by.** Testers, models that did not write the code.

**HTTP.** Answers had no `Date`, a 304 had a length of 0, `gzip;q=0` got gzip, and lists in `If-None-Match` were ignored. Reading the RFCs for those showed two more: an absolute target was 404, and HEAD of a stream ran the whole stream.
A request without `Host` is still answered, since refusing it would help nobody.

**Half-closing.** A client that has closed its half looks just like one that has gone. It now gets its answer, but counts as gone where that is safer, as for a change of password.
So a departed reader of events is found only by the heartbeats that follow. After TLS's `close_notify` the connection closes at once, since Netty's OpenSSL engine then closes both ways.

**Memory.** `-Xms1g` was touched before any of our code ran, and it also overruled the limit of 38%. Given 2 GiB, the heap so had no last third for the collector.
`InitialRAMPercentage` has no cap of its own, and would touch 8 GiB on a large machine. Reading cgroups in the launcher would repeat what Java does. So the launcher asks Java for the largest heap, which costs one more start of a bare JVM.
The node then refuses to run with under 768 MiB beside its heap. With `-XX:MaxRAM=2g`, an idle node's peak fell from 1,202 to 704 MiB.

**Others.** The JDK's server warns if a HEAD is given a length, so the relay sets the header itself. `up` takes one more port in its range for the relay's monitor.

**Tests.** `HttpServerTest`, `LauncherTest`, `MonitorTest` and `UpTest`.
