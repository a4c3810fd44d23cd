# Behind nginx, a download that was cut short was called saved

**Found by.** A tester, a model that did not write the code.

**How it showed.** A node behind a plain `proxy_pass` was stopped during `lattice backup`. The command printed "Saved" for 9 of 91 MB.

**Cause.** nginx asks in HTTP/1.0, where closing is all that ends a body of unknown length. A process that dies closes its sockets in good order, and nginx then gives its own client a proper last chunk.
Backups and signed histories are such bodies. All other downloads have a length.

| Option | Result |
|---|---|
| A trailer or an end mark from the node | A 0.3.0 node sends none, and HTTP/1.0 has no trailers. |
| Chunks even in HTTP/1.0 | Forbidden, and a real HTTP/1.0 client would save the framing. Not built. |
| A length, from reading everything twice | A large backup would be silent past nginx's 60 s, and a history grows between the two readings. Not built. |
| Refuse HTTP/1.0 | It ends every backup through such a proxy. Not built. |
| `SO_LINGER` 0 while the body lasts, so that death is a reset | Works over plain HTTP. **Fails over TLS:** nginx 1.22 took the reset for a clean end, and curl exited 0. Kept, since it is two lines. |
| **The reader looks for the format's own end** | Both formats have always had one, so it works with any release and any proxy. |

**Fix.** `DumpCopy`, `ExportPages.transfer` and the TypeScript `isWholeHistory` find the last block or page. The web app uses that library, and the Java library downloads nothing.
`DumpLoader` could have checked a backup, but it holds the largest row twice, beside a running node.

**What remained,** until [63.2](63.2-curl-behind-nginx-over-tls.md) built the length after all. Another program, such as curl, behind an nginx that speaks HTTP/1.0 over TLS could not tell. `verify` and `restore` refuse its file. The documented set-up has `proxy_http_version 1.1`, which WebSockets need anyway.

**Test.** `ProxyTest`, with Debian's nginx, cuts at four places as an earlier release's death does, and kills a real node. `http-api.test.ts` cuts a history at every byte.
