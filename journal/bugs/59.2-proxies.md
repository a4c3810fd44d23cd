# Proxies misjudged nodes, and the commands misjudged proxies

**Found by.** Testers, models that did not write the code.

| Bug | Cause | Fix |
|---|---|---|
| 59.2: HAProxy kept a node that did not serve. | It checks with OPTIONS, and every OPTIONS got a browser's preflight answer, 204. | Only `/v1/` has preflights. OPTIONS at `/ready`, and at `/`, which is HAProxy's default, answers as `GET /ready` does. A misspelt path is 404. |
| 59.3: with the certificate at nginx, the commands called a serving node down. | With no `certificate`, they trusted only the domain's root. Every failure counted as down, and an error page was parsed as the node's JSON. | They also trust Java's authorities and `[listen] authority`. A proxy's answer is named by its status. Only 502, 503 and 504 mean down; the rest, and a bad certificate, mean `unknown`. |
| HAProxy closed standby sockets. | A standby was sent nothing, and TCP's keepalives do not pass a proxy. | A socket that has had no message gets an unsolicited pong every 25 s. The keepalives are gone. |

For 59.3 the commands could have gone round the proxy, to `[listen] clients`. That reaches only the configuration's own node, and `status` needs all three.
The cost of trusting Java's authorities is that any of them could vouch for a node's name to the commands, as it already can to users. A revoked node certificate is still refused.

A ping would make 20,000 standbys answer too, and a pong needs no answer. With HAProxy's timeouts at 30 s, a 0.3.0 node's standby was closed at 30 s, and today's was open at 50 s.

**What went wrong on the way.** The route for `OPTIONS /` hid the web app, so `GET /` answered 405. Only the browser's tests saw it; `HttpServerTest` now does too.

**Test.** `ProxyTest`, with Debian's nginx and HAProxy, and `WebSocketTest` for the pongs.
