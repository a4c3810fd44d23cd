"""While the link between two domains is down, Bob mentions everyone at the host, and Dan mentions
everyone at the follower, where that is held. The link heals. Dan's inbox shows Bob's mention as
unread, but Dan's browser is never pushed it: it is skipped for the later one, which is Dan's own.

--control has Dan post without a mention.
"""

import base64
import http.server
import threading
import time

import links
from rig import CONTROL, Rig, main, need, until, within

# The generator of P-256, which is a valid public key.
POINT = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                      "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")


def text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def story(rig: Rig) -> str | None:
    pushed: list[str] = []

    class Service(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            pushed.append(self.path[1:])
            self.send_response(201)
            self.send_header("Content-Length", "0")
            self.end_headers()

    service = http.server.ThreadingHTTPServer(("127.0.0.1", rig.base + 50), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    origin = f"http://127.0.0.1:{rig.base + 50}"
    a, b = rig.domain("a.test", 1), rig.domain("b.test", 1)
    config = a.nodes[0].config
    config.write_text(f'push_services = ["{origin}"]\n' + config.read_text())
    rig.federate()
    b.add("bob")
    for name in "cat", "dan":
        a.add(name)
        a.save(name, "GET", "/push")
        a.save(name, "PUT", "/push", {"endpoint": f"{origin}/{name}",
                                      "keys": {"p256dh": text(POINT), "auth": text(bytes(16))}})
    everyone = "[@everyone](mention:everyone)"
    # Sometimes Bob's version reaches the follower well before Dan's, and is pushed.
    for number in range(4):
        pushed.clear()
        pad = b.create("bob", f"pad{number}", "cat@a.test", "dan@a.test")
        path = f"/conversations/{pad}"
        until("Dan has it", lambda: a.texts("dan", pad) == ["first"])
        links.cut(rig, b)
        time.sleep(1)
        b.save("bob", "POST", path + "/messages", {"markdown": everyone + " stop all deploys"})
        question = {"markdown": ("" if CONTROL else everyone) + " is anyone there?"}
        need(a.ask("dan", "POST", path + "/messages?wait=0", question, "k")[0] == 202, "not held")
        links.mend(rig, b)
        until("Cat is pushed", lambda: "cat" in pushed)
        if not within(20, lambda: "dan" in pushed):
            mention = a.ask("dan", "GET", path + "/attention")[1].get("mention")
            need(mention, "Dan has no unread mention")
            return f"Dan got no push of {mention}"
    return None


main(story)
