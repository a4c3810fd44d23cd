"""A repeated push is dropped for good, if a departure is held then and later refused.

Bob is the last owner and is mentioned. The push service asks for a pause. Meanwhile he leaves,
which is held since the host is cut off, and then refused. The push should still be delivered.

--control: he does not leave.
"""

import time

import links
from pushes import PushService
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    service = PushService(rig, beta)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    service.subscribe("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    alpha.save("ann", "PUT", f"{path}/participants/bob@beta.test", {"role": "owner"})
    alpha.save("ann", "PUT", f"{path}/participants/ann@alpha.test", {"role": "editor"})
    beta.post("bob", pad, "hello")
    service.wait = lambda: 5 if not service.pushed else 0
    alpha.save("ann", "POST", f"{path}/messages",
               {"spans": [{"text": "@bob", "attributes": {"mention": "bob@beta.test"}}]})
    until("the first try", lambda: service.pushed)
    links.cut(rig, alpha)
    if not CONTROL:
        said = beta.ask("bob", "DELETE", f"{path}/participants/bob@beta.test?wait=0", None, "out")
        need(said[0] == 202, str(said))
    time.sleep(12)
    links.mend(rig, alpha)
    until("he has the mention",
          lambda: "'mention': {" in str(beta.ask("bob", "GET", f"{path}/attention")))
    return None if within(30, lambda: len(service.pushed) > 1) else "it was never delivered"


main(story)
