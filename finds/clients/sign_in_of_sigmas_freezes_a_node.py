"""With no account, one sign-in whose name is capital sigmas holds a node's loop for a minute.

With --control the name is as many capital omegas.
"""

import http.client
import json

from rig import CONTROL, Federation, run


def check(federation: Federation) -> str | None:
    ann = federation.account("ann", "alpha.test")
    name = ("Ω" if CONTROL else "Σ") * 32_000
    body = json.dumps({"name": name, "password": "a guess"}, ensure_ascii=False)
    link = http.client.HTTPConnection("127.0.0.1", ann.port, timeout=10)
    link.request("POST", "/v1/sign-in", body.encode())
    try:
        status = link.getresponse().status
    except TimeoutError:
        return "the node did not answer within 10 s"
    if status != 401:
        raise RuntimeError(f"the sign-in got {status}")
    ann.must("GET", "conversations")
    return None


run(check, domains=1)
