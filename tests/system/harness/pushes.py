"""A push service on loopback."""

import base64
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from links import start
from rig import Domain, Rig

# The generator of P-256, which is a valid public key.
POINT = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                      "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")


def text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class PushService:
    """Make it before the domain starts. It refuses a push while `wait` gives a `Retry-After`."""

    def __init__(self, rig: Rig, domain: Domain) -> None:
        self.domain, self.origin = domain, f"http://127.0.0.1:{rig.base + 50}"
        self.pushed: list[str] = []  # The user of each try.
        self.wait: Callable[[], int] = lambda: 0
        service = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                seconds = service.wait()
                service.pushed.append(self.path[1:])
                self.send_response_only(429 if seconds else 201)
                if seconds:
                    self.send_header("Retry-After", str(seconds))
                self.send_header("Content-Length", "0")
                self.end_headers()

        start(ThreadingHTTPServer(("127.0.0.1", rig.base + 50), Handler).serve_forever)
        for node in domain.nodes:
            node.config.write_text(f'push_services = ["{self.origin}"]\n' + node.config.read_text())

    def subscribe(self, user: str) -> None:
        self.domain.save(user, "GET", "/push")
        self.domain.save(user, "PUT", "/push", {
            "endpoint": f"{self.origin}/{user}",
            "keys": {"p256dh": text(POINT), "auth": text(bytes(16))}})
