"""What is typed after a removal is saved before it, if an invitation and a restart follow.

While the host is away, Bob types, and removes Cat over HTTP. He then types a secret, and invites
Dan in his editor. Each is answered as held before the next. His server restarts.
Cat must not get the secret.

--control: no restart. --no-invitation: Dan is not invited.
--stays: Bob invites Dan over HTTP and removes him in the editor. Dan must end up outside.
--reader: Bob posts over HTTP and makes himself a reader in the editor. The post must be saved.
"""

import http.client
import sys
import time

from links import start
from rig import CONTROL, Rig, each, main, need, until
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@alpha.test")
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    link = http.client.HTTPConnection("127.0.0.1", alpha.nodes[0].port)
    link.request("GET", f"/v1{path}/events",
                 headers={"Authorization": "Bearer " + alpha.tokens["cat"]})
    events: list[bytes] = []
    following = start(events.extend, link.getresponse())
    socket, editor = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    socket.send(editor.post("One moment"))
    need(socket.expect("saved", 20), "the first key was not saved")
    rig.relay.stop()
    for _ in range(15):
        time.sleep(1)
        socket.send()

    def edit(delta: dict[str, object]) -> None:
        number = editor.head["number"] - 1
        socket.send(delta)
        need(any(one["number"] == number for _ in range(9) if socket.expect("held", 1, 99) or True
                 for one in socket.all("held")), f"it was not held: {socket.heard[-2:]}")

    def write(method: str, rest: str, body: object = None) -> None:
        said = beta.ask("bob", method, f"{path}/{rest}?wait=0", body, "key")
        need(said[0] == 202, str(said))

    edit(editor.post("Still typing"))
    if "--stays" in sys.argv:
        write("PUT", "participants/dan@alpha.test", {"role": "editor"})
        edit(editor.submit({"remove_participant": "dan@alpha.test"}))
    elif "--reader" in sys.argv:
        write("POST", "messages", {"text": "POST"})
        edit(editor.submit({"set_participant": {"address": "bob@beta.test", "role": "READER"}}))
    else:
        write("DELETE", "participants/cat@alpha.test")
        edit(editor.post("SECRET"))
        if "--no-invitation" not in sys.argv:
            invited = {"address": "dan@alpha.test", "role": "EDITOR"}
            edit(editor.submit({"set_participant": invited}))
    if not CONTROL:
        beta.stop()
        beta.start()
    rig.relay.start()
    until("nothing is held", lambda: not any(beta.save("bob", "GET", "/held").values()))
    if "--stays" in sys.argv:
        return "Dan reads the conversation" if alpha.read("dan", pad) != 404 else None
    if "--reader" in sys.argv:
        refused = beta.save("bob", "GET", "/refused")
        return None if "POST" in str(alpha.read("ann", pad)) else f"the post was refused: {refused}"
    until("Cat's stream ends", lambda: not following.is_alive())
    need("SECRET" in str(alpha.read("ann", pad)), "the secret was not saved")
    return "Cat was sent the secret" if b"SECRET" in b"".join(events) else None


main(story)
