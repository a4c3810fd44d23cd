"""A write that is still arriving is cut off by the limit for idle connections.

docs/limits.md allows 75 s for the next request, and 120 s for the rest of it.
This one begins after 70 idle seconds, and takes 10 s to send.
With --control it begins at once.
"""

import http.client
import json
import time

from rig import CONTROL, Federation, run


def check(federation: Federation) -> str | None:
    ann = federation.account("ann", "alpha.test")
    link = http.client.HTTPConnection("127.0.0.1", ann.port, timeout=30)
    link.request("GET", "/v1/server")
    link.getresponse().read()
    time.sleep(0 if CONTROL else 70)
    body = json.dumps({"text": "x" * 200_000}).encode()
    began = time.monotonic()
    link.putrequest("POST", "/v1/conversations")
    link.putheader("Authorization", f"Bearer {ann.token}")
    link.putheader("Content-Length", str(len(body)))
    link.endheaders()
    try:
        for at in range(0, len(body), 2000):
            link.send(body[at:at + 2000])
            time.sleep(0.1)
        status = link.getresponse().status
    except OSError as error:
        seconds = time.monotonic() - began
        return f"closed {seconds:.0f} s into the request: {error}"
    if status != 201:
        raise RuntimeError(f"the write got {status}")
    return None


run(check, domains=1)
