"""Someone whom an unblocked person has added gets a final 404 while a decline is on its way.

Bob blocks Ann, who adds him. While his server's departure crosses a slow link, Cat adds him too,
so the host refuses it. After Cat's write is saved, Bob posts.

--control: he posts once the departure has its answer.
"""

import links
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("cat")
    beta.add("bob")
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
    first = beta.ask("bob", "POST", path + "/messages?wait=10", {"text": "hello"}, "k")[0]
    beta.save("bob", "GET", path)
    again = beta.ask("bob", "POST", path + "/messages?wait=10", {"text": "hello"}, "k")[0]
    return f"Bob takes part, but his post got {first}, and later {again}" if first == 404 else None


main(story)
