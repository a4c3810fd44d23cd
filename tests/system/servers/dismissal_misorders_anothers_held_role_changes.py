"""A dismissal picks the wrong heir, since it takes another's held role changes out of order.

Bob is the only owner, and has not written. While the host is down Cat, an editor of his domain,
types, makes Dan, the creator, a reader over HTTP, and makes him an editor again in her editor.
Once all that is answered as held, Bob leaves. Dan should be the heir.

--control: she does not type first.
"""

from typing import Any

from rig import CONTROL, Rig, main, need, until
from sockets import Socket, Writer


def hold(socket: Socket, message: dict[str, Any]) -> None:
    before = len(socket.all("held"))
    socket.send(message)
    need(socket.expect("held", 20, before + 1), f"it was not held: {socket.heard[-2:]}")


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("dan")
    beta.add("bob")
    beta.add("cat")
    pad = alpha.create("dan", "plan", "cat@beta.test")
    path = f"/conversations/{pad}"
    people = path + "/participants/"
    for address, role in ("bob@beta.test", "owner"), ("dan@alpha.test", "editor"):
        version = alpha.save("dan", "PUT", people + address, {"role": role})["version"]
    beta.save("bob", "GET", f"{path}?version={version}")
    rig.relay.stop()
    socket, editor = Socket(beta.nodes[0], beta.tokens["cat"]), Writer("cat@beta.test", pad)
    if not CONTROL:
        hold(socket, editor.post("One moment"))
    said = beta.ask("cat", "PUT", people + "dan@alpha.test?wait=0", {"role": "reader"}, "down")
    need(said[0] == 202, str(said))
    raised = {"address": "dan@alpha.test", "role": "EDITOR"}
    hold(socket, editor.submit({"set_participant": raised}))

    def leave() -> int:
        return beta.ask("bob", "DELETE", people + "bob@beta.test?wait=0", None, "out")[0]

    need(leave() == 202, "the departure was not held")
    rig.relay.start()
    until("all is answered",
          lambda: leave() == 200 and pad not in str(beta.ask("cat", "GET", "/held")))
    roles = {it["address"][:3]: it["role"] for it in beta.save("cat", "GET", path)["participants"]}
    return None if roles == {"cat": "editor", "dan": "owner"} else f"they end as {roles}"


main(story)
