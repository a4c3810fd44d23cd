"""A restored domain calls an owner unknown if she joined as an editor, and an editor deposes her.

Carol joins as an editor, the conversation grows, and she becomes its only owner. Her domain is
then restored from a backup without her account, or with EMPTY=1 started empty before its restore.
She must stay present. Her history comes back over a link of MBIT Mbit/s, which widens the window.
The control makes her an owner before the conversation grows.
"""

import os
import shutil
import socket
import threading
import time

from rig import CONTROL, Rig, each, main, need, within


def link(port: int, relay: int, bytes_a_second: float) -> None:
    """Leads from a port to the relay, at a limited rate."""
    def carry(source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(16384):
                sink.sendall(data)
                time.sleep(len(data) / bytes_a_second)
        except OSError:
            pass
        sink.close()

    def accept() -> None:
        while True:
            try:
                near, far = server.accept()[0], socket.create_connection(("127.0.0.1", relay))
            except OSError:
                return
            for ends in ((near, far), (far, near)):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    server = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=accept, daemon=True).start()


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    empty, file, node = os.environ.get("EMPTY"), rig.folder / "backup", beta.nodes[0]
    if not empty:
        node.cli("backup", file)
    alpha.add("alice")
    alpha.add("dave")
    beta.add("carol")
    pad = alpha.create("alice", "pad", "carol@beta.test", "dave@alpha.test")
    people = f"/conversations/{pad}/participants"
    if CONTROL:
        alpha.save("alice", "PUT", people + "/carol@beta.test", {"role": "owner"})
    for _ in range(int(os.environ.get("POSTS", "300"))):
        alpha.post("alice", pad, os.urandom(10_000).hex())
    alpha.save("alice", "PUT", people + "/carol@beta.test", {"role": "owner"})
    alpha.save("alice", "DELETE", people + "/alice@alpha.test")
    last = beta.post("carol", pad, "mine now")["version"]
    if empty:
        node.cli("backup", file)
    beta.stop()
    if empty:
        each(lambda one: shutil.rmtree(one.data), beta.nodes)
    else:
        each(lambda one: one.cli("restore", file), beta.nodes)
    link(rig.base + 99, rig.base, float(os.environ.get("MBIT", "4")) * 1e6 / 8)
    for one in beta.nodes:
        one.config.write_text(one.config.read_text().replace(f':{rig.base}"', f':{rig.base + 99}"'))
    beta.start()
    need(within(60, lambda: node.admin("POST", "/heads", [pad])[1][0]["version"] >= last),
         "beta did not get the history back")
    within(10, lambda: alpha.api("dave", "GET", people)[1].get("orphaned"))
    print(alpha.api("dave", "GET", people)[1])
    if alpha.api("dave", "PUT", people + "/dave@alpha.test", {"role": "owner"})[0] != 200:
        return None
    alpha.save("dave", "DELETE", people + "/carol@beta.test")
    return "beta called the only owner unknown, and an editor took over and removed her"


if __name__ == "__main__":
    main(story)
