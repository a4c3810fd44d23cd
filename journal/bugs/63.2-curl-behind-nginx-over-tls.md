# 63.2: curl called a cut download whole, when nginx spoke HTTP/1.0 over TLS

**Found by** the author of [59.1](59.1-downloads-cut-short.md), who left it open. A tester, a model, killed a node behind `proxy_pass https://…` during a backup and during a history. curl exited 0 with 0.6 of 168 MB, and with 1.2 of 9.1 MB.

**Cause.** Only closing ends an HTTP/1.0 body of unknown length. Over TLS nginx takes a reset, with no `close_notify`, for a clean end. A killed process can send nothing else, so whatever tells the two apart must be sent first.

**Fix.** A reader in HTTP/1.0 gets a `Content-Length`, and the head waits until that is known. In the same two runs curl now exits 18.

- A backup is read twice from one view of the store, so both readings are alike.
- A history grows only at its end. The first reading notes each page's size, and keeps the last page. The second sends the others, and breaks off if one differs, which the length then shows.

| Option | Why not |
|---|---|
| Chunks in HTTP/1.0 | RFC 9112 forbids them, and a real HTTP/1.0 client would save the framing. |
| Refuse HTTP/1.0 | It ends downloads that work today. |
| Write the answer to a file first | Any user could fill the node's disk, and a backup would need its size free. |

**Cost.** Only in HTTP/1.0: twice the reading, a page of about 4 MB, and silence during the first reading. If that outlasts nginx's 60 s, it answers 504.
A history fails, visibly, if a block before its last page is rewritten between the readings. An event stream has no length, and needs none: it ends with an event.

**Tests.** `ProxyTest.aReaderThatKnowsNoFormatCanTellThatADownloadEndedEarly` and `aLongHistoryHasItsLengthThoughItGrowsMeanwhile`. The older test of the commands now drops the length on the way, as an earlier release sends none.
