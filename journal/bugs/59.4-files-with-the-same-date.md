# A changed file with the same date was not read again

**Found by.** A tester, a model that did not write the code.

**How it showed.** A certificate's links were swapped to new files with the same date, and the node kept the old one.

**Cause.** The certificate and the web app's files went by their dates. Keys went by date, size and inode, which `cp -p` over a file of the same size also keeps.

**Fix.** All go by their contents, and the certificate shares `Watched` with the keys. Adding the inode would have fixed only the reported case.

**Cost.** A few small files are hashed every 5 s, and a file of the web app is read for each request, off the loop. It was not timed.

**Beside it.** The JDK's reader refuses a file that holds a key as well as certificates. `CertificateFiles` now picks blocks by label, takes OpenSSL's older key forms, and names an encrypted key.

**Test.** `NodeKeysTest`, on files that OpenSSL writes, and `HttpServerTest`.
