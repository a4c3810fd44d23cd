"""A push service answers the first push with 429 and `Retry-After: 300`, and takes every later one.
"A push that fails is repeated for about eight minutes", but this one is given up at its first try.

--control asks for 3 s.
"""

import base64
import http.server
import threading
import time

from rig import CONTROL, Rig, main, until, within

# The generator of P-256, which is a valid public key.
POINT = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                      "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")


def text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def story(rig: Rig) -> str | None:
    tries: list[float] = []

    class Service(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(201 if tries else 429)
            tries.append(time.monotonic())
            self.send_header("Retry-After", "3" if CONTROL else "300")
            self.send_header("Content-Length", "0")
            self.end_headers()

    service = http.server.ThreadingHTTPServer(("127.0.0.1", rig.base + 50), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    origin = f"http://127.0.0.1:{rig.base + 50}"
    a = rig.domain("a.test", 1)
    node = a.nodes[0]
    node.config.write_text(f'push_services = ["{origin}"]\n' + node.config.read_text())
    rig.federate()
    a.add("ann")
    a.add("dan")
    a.save("dan", "GET", "/push")
    a.save("dan", "PUT", "/push", {"endpoint": f"{origin}/dan",
                                   "keys": {"p256dh": text(POINT), "auth": text(bytes(16))}})
    pad = a.create("ann", "pad", "dan@a.test")
    a.save("ann", "POST", f"/conversations/{pad}/messages",
           {"markdown": "[@dan](mention:dan@a.test)"})
    until("the first try", lambda: tries)
    if within(10, lambda: "Gave up a notification" in node.log()):
        return f"given up after {len(tries)} try, {time.monotonic() - tries[0]:.1f} s after it"
    return None


main(story)
