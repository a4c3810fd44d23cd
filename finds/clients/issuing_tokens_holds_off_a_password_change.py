"""While a stolen token issues and revokes others, its owner's change of password gets 409.

With --control the thief only lists the tokens.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from rig import CONTROL, Federation, call, run

THREADS = 12


def churn(port: int, token: str, stop: Event) -> None:
    while not stop.is_set():
        if CONTROL:
            call(port, token, "GET", "/v1/tokens", None)
            continue
        status, issued = call(port, token, "POST", "/v1/tokens", {"label": "spare"})
        if status == 201:
            call(port, token, "DELETE", f"/v1/tokens/{issued['id']}", None)


def check(federation: Federation) -> str | None:
    ann = federation.account("ann", "alpha.test")
    ports = [int(url.split(":")[-1]) for url in federation.layout["domains"][0]["urls"]]
    secret = (federation.folder / "alpha.test" / "admin.secret").read_text().strip()
    account = {"name": ann.address.split("@")[0], "password": "password 0"}
    call(ann.port, secret, "POST", "/admin/accounts?keep_tokens=1", [account])
    for turn, port in enumerate(ports * 2):
        stolen = ann.must("POST", "tokens", {"label": "stolen"})["token"]
        change = {"current": f"password {turn}", "replacement": f"password {turn + 1}"}
        stop = Event()
        with ThreadPoolExecutor(THREADS) as pool:
            for thread in range(THREADS):
                pool.submit(churn, ports[thread % len(ports)], stolen, stop)
            time.sleep(1)
            try:
                status, answer = call(port, ann.token, "POST", "/v1/password", change)
            finally:
                stop.set()
        if status in (409, 503):
            return f"the right password got {status} {answer}"
        if status != 204:
            raise RuntimeError(f"the change got {status} {answer}")
    return None


run(check, domains=1)
