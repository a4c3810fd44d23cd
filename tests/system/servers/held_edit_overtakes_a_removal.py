"""Someone is sent text that was written after their removal had been answered as held.

While the host is away, Bob posts, removes Cat, and then writes a secret into the first message.
Cat follows the conversation. In the control the host is there.
"""

import http.client

from links import start
from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
    read = beta.save("bob", "GET", path)
    link = http.client.HTTPConnection("127.0.0.1", alpha.nodes[0].port)
    link.request("GET", f"/v1{path}/events",
                 headers={"Authorization": "Bearer " + alpha.tokens["cat"]})
    events: list[bytes] = []
    following = start(events.extend, link.getresponse())
    writes = [("POST", "/messages", {"text": "One moment"}),
              ("DELETE", "/participants/cat@alpha.test", None),
              ("PATCH", f"/messages/{read['messages'][0]['id']}",
               {"version": read["version"], "edits": [{"position": 5, "insert": " SECRET"}]})]
    if not CONTROL:
        rig.relay.stop()
    for n, (method, tail, body) in enumerate(writes):
        code, said = beta.ask("bob", method, f"{path}{tail}?wait={10 * CONTROL}", body, f"k{n}")
        need(code in (200, 201, 202), f"{tail}: {code} {said}")
    if not CONTROL:
        rig.relay.start()
    until("Cat's stream ends", lambda: not following.is_alive())
    need(b"removed" in b"".join(events), f"the stream ended with {events[-3:]}")
    return "Cat was sent the secret" if b"SECRET" in b"".join(events) else None


main(story)
