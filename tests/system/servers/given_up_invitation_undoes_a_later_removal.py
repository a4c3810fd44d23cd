"""An invitation that its client gave up is applied after that person's removal was saved.

Bob adds Cat to a private reply while the link to the parent's host stalls. He hangs up after a
second, and removes her, which is saved. The link comes back. Right: she stays out, since a call
that changes participants is dropped once its client has closed. Wrong: she reads the reply.

--control: the link does not stall.
"""

import http.client
import signal
import time

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("cat")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@beta.test")
    message = beta.save("bob", "GET", f"/conversations/{pad}")["messages"][0]["id"]
    wanted = {"name": "aside", "text": "private", "attributes": {"parent": f"{pad}#{message}"}}
    reply = beta.save("bob", "POST", "/conversations", wanted)["conversation"]
    path = f"/conversations/{reply}/participants/cat@beta.test"
    if not CONTROL:
        rig.relay.send(signal.SIGSTOP)
    link = http.client.HTTPConnection("127.0.0.1", beta.nodes[0].port)
    link.request("PUT", "/v1" + path, '{"role": "editor"}',
                 {"Authorization": "Bearer " + beta.tokens["bob"], "Idempotency-Key": "add",
                  "Content-Type": "application/json"})
    time.sleep(1)
    link.close()
    time.sleep(1.5)
    print("The removal:", beta.save("bob", "DELETE", path))
    rig.relay.send(signal.SIGCONT)
    time.sleep(3)
    beta.post("bob", reply, "not for Cat")
    texts = beta.read("cat", reply)
    return None if texts == 404 else f"after her removal was saved, Cat reads {texts}"


main(story)
