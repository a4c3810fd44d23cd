"""A mention is never pushed if it arrives while the decline of an earlier invitation is held.

Bob blocks Ann, who adds him. While his server's departure crosses a slow link, Cat adds him too and
mentions him, so the host refuses it.

--control: Cat mentions him once the departure has its answer.
"""

import links
from pushes import PushService
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    service = PushService(rig, beta)
    rig.federate()
    alpha.add("ann")
    alpha.add("cat")
    beta.add("bob")
    service.subscribe("bob")
    beta.save("bob", "GET", "/conversations/" + alpha.create("cat", "warm", "bob@beta.test"))
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    links.impair(rig, [1500])
    path = "/conversations/" + alpha.create("ann", "plan", "bob@beta.test", "cat@alpha.test")

    def holds() -> bool:
        return any(peer.get("outbox") for peer in beta.nodes[0].status().get("peers", []))

    until("the departure is held", holds)
    added = alpha.save("cat", "PUT", path + "/participants/bob@beta.test", {"role": "editor"})
    need(added["version"] == 2, "the departure came first")
    if CONTROL:
        until("the departure is answered", lambda: not holds())
    alpha.save("cat", "POST", path + "/messages",
               {"spans": [{"text": "@bob", "attributes": {"mention": "bob@beta.test"}}]})
    until("he has the mention",
          lambda: beta.save("bob", "GET", "/conversations?mentioned=true")["conversations"])
    print("refused:", beta.save("bob", "GET", "/refused"))
    return None if within(30, lambda: service.pushed) else "his unread mention is never pushed"


main(story)
