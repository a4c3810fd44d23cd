"""A sign-on provider on loopback, which vouches for anyone."""

import base64
import json
import subprocess
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

from links import start
from pushes import text
from rig import Rig


def provide(rig: Rig) -> str:
    """A provider whose codes are a subject and a nonce."""
    issuer, key = f"http://127.0.0.1:{rig.base + 50}", str(rig.folder / "provider.key")
    subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
    modulus = subprocess.check_output(["openssl", "rsa", "-in", key, "-noout", "-modulus"])

    class Handler(BaseHTTPRequestHandler):
        def answer(self, body: object) -> None:
            self.send_response_only(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_GET(self) -> None:
            public = {"kty": "RSA", "e": "AQAB", "n": text(base64.b16decode(modulus[8:].strip()))}
            if self.path == "/keys":
                return self.answer({"keys": [public]})
            self.answer({
                "issuer": issuer, "authorization_endpoint": issuer + "/in",
                "token_endpoint": issuer + "/token", "jwks_uri": issuer + "/keys",
                "subject_types_supported": ["public"]})

        def do_POST(self) -> None:
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            subject, nonce = form["code"][0].split(":")
            claims = {"iss": issuer, "sub": subject, "aud": "lattice", "nonce": nonce,
                      "iat": int(time.time()), "exp": int(time.time()) + 300, "name": subject,
                      "email": subject + "@alpha.test", "email_verified": True}
            signed = text(b'{"alg":"RS256"}') + "." + text(json.dumps(claims).encode())
            signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", key],
                                                input=signed.encode())
            self.answer({"access_token": "a", "token_type": "Bearer",
                         "id_token": f"{signed}.{text(signature)}"})

    start(ThreadingHTTPServer(("127.0.0.1", rig.base + 50), Handler).serve_forever)
    return issuer
