"""A domain that was restored under a fast clock pushes no mention, even once the clock is right.

The restored node first starts with its clock a day ahead, as a new machine may. It is restarted
with the right time. Ann then mentions Bob. The control has no wrong clock. It needs libfaketime.
"""

import base64
import glob
import http.server
import os
from unittest.mock import patch

from access import back_up
from links import start
from rig import CONTROL, Rig, main, need, until, within

# The generator of P-256, which is a valid public key.
POINT = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                      "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")


def clock(offset: str) -> dict[str, str]:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is not installed")
    return {"LD_PRELOAD": library[0], "FAKETIME": "+0" if CONTROL else offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def story(rig: Rig) -> str | None:
    pushes: list[bytes] = []

    class Service(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            pushes.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response_only(201)
            self.send_header("Content-Length", "0")
            self.end_headers()

    start(http.server.ThreadingHTTPServer(("127.0.0.1", rig.base + 50), Service).serve_forever)
    origin = f"http://127.0.0.1:{rig.base + 50}"
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    node.config.write_text(f'push_services = ["{origin}"]\n' + node.config.read_text())
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    alpha.save("bob", "GET", "/push")
    alpha.save("bob", "PUT", "/push", {"endpoint": f"{origin}/bob",
                                       "keys": {"p256dh": text(POINT), "auth": text(bytes(16))}})
    backup = back_up(alpha)
    path, mention = f"/conversations/{pad}/messages", {"markdown": "[@b](mention:bob@alpha.test)"}
    alpha.save("ann", "POST", path, mention)
    until("the first mention is pushed", lambda: pushes)
    alpha.stop()
    node.cli("restore", backup, "--keep-tokens")
    with patch.dict(os.environ, clock("+1d")):
        alpha.start()
    alpha.post("ann", pad, "we are back")
    alpha.stop()
    alpha.start()
    pushes.clear()
    alpha.save("ann", "POST", path, mention)
    if within(40, lambda: pushes):
        return None
    return f"a new mention is not pushed, and status exits {node.cli('status', check=False)[0]}"


if __name__ == "__main__":
    main(story)
