# Waits and retries that did not suit real networks

**Found** by testers, which are models, from public reports on other systems. The inbox and hidden tabs have entries of their own: [news](../news-that-the-page-paces.md) and [presence](../presence-as-lists.md).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| The TypeScript client took twice as long to notice each silent death. | Any frame over 4 KiB counted as a slow link. Patience also lasted 20 s on every socket, so quicker deaths grew it without any. | Only a large frame that is *late* counts. Patience ends 2 s after a socket's opens are answered. | `client.test.ts` |
| 126 sockets in 15 s behind a proxy that ended each. | A welcome cleared the failures. The Java client counted them by rounds of all nodes, so a domain of twelve would have done much the same. | Sockets that end within a second of their welcome back off by their own count. | `client.test.ts`, `NodeConnectionTest` |
| A picture was downloaded at every visit. | Only the last conversation's were kept. | 100 MiB of the account's are, and the longest unused go. | `shelf.test.ts` |
| A download at 1,000 bytes a second was reset. | `TCP_USER_TIMEOUT` also ends a connection whose window stays shut, and a kernel opens it only once much of its buffer is free. | It is 10 minutes for a body. Event streams and sockets keep 60 s. | None in the suite. 330 kB were read at that rate once, in 332 s. |

**Of the same kinds,** found by reading: the HTTP client's time limits, the cursor's gap and four of the editor's pauses went by the wall clock. A 503 made the page try every node, `Retry-After` was ignored,
three calls were repeated at a fixed pace, and a tab that was shown again waited for its hidden timer before it reconnected.

**Left.** A device whose clock is a day ahead shows no alert for a mention. Errands, sign-outs and pictures are retried at a fixed pace of 2 to 5 s.
