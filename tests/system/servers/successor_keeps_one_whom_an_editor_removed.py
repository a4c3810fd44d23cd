"""A successor takes someone along whose removal is held in an editor that had typed before.

The host is down. Cat types. Bob, an owner, makes Dan, another owner, an editor. Cat posts, removes
Dan in her editor, and starts a successor. The host later saves both changes.

--control: Cat's earlier key is left out.
"""

import time

from rig import CONTROL, Rig, main, need, until
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    for name in ("bob", "cat", "dan"):
        beta.add(name)
    conversation = alpha.create("ann", "plan", "cat@beta.test")
    path = "/conversations/" + conversation
    for name in ("bob", "dan"):
        version = alpha.save(
            "ann", "PUT", f"{path}/participants/{name}@beta.test", {"role": "owner"})["version"]
    beta.save("bob", "GET", f"{path}?version={version}")
    alpha.stop()
    time.sleep(15)
    socket, editor = Socket(
        beta.nodes[0], beta.tokens["cat"]), Writer("cat@beta.test", conversation)

    def edit(delta: dict[str, object]) -> None:
        socket.heard.clear()
        socket.send(delta)
        need(socket.expect("held", 20), "it was not held")

    if not CONTROL:
        edit(editor.post("key"))
    dan = f"{path}/participants/dan@beta.test?wait=0"
    need(beta.ask("bob", "PUT", dan, {"role": "editor"}, "down")[0] == 202, "it was not held")
    need(beta.ask("cat", "POST", path + "/messages?wait=0", {"text": "x"})[0] == 202, "not held")
    edit(editor.submit({"remove_participant": "dan@beta.test"}))
    successor = beta.save("cat", "POST", path + "/successor", {})["conversation"]
    beta.post("cat", successor, "SECRET")
    alpha.start()
    until("Dan is removed",
          lambda: "dan@" not in str(alpha.save("ann", "GET", path + "/participants")))
    read = beta.read("dan", successor)
    return None if read == 404 else f"Dan, who is removed from the origin, reads {read}"


main(story)
