"""A copy that a wrong root had stopped is called `live` as soon as that root is put right.

Beta takes alpha's word for gamma's root, and then adds a wrong one, which stops the conversation.
Alice posts on. Beta adds the right root, and Bob, who has it open, reads without pause. No answer
may say `live` without her posts. In the control the wrong root is left out.
"""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, each, lattice, main, need, within

POSTS, QUIET_SECONDS = 20, 20


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    for other in (beta, gamma):
        alpha.trust(other)
        other.trust(alpha)
    rig.relay.start()
    each(lambda domain: domain.start(), rig.domains)
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    gamma.post("carol", pad, "by carol")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "by carol"]), "bob is behind")

    def read() -> tuple[int, str]:
        code, body = beta.api("bob", "GET", f"/conversations/{pad}/participants",
                              node=beta.nodes[0])
        return (body["version"], body["copy"]["state"]) if code == 200 else (0, "")

    def states() -> list[tuple[int, str]]:
        seen, end = [read()], time.monotonic() + 120
        while seen[-1] != (saved, "live"):
            need(time.monotonic() < end, f"beta did not catch up: {seen}")
            now = read()
            seen += [now] if now != seen[-1] else []
            time.sleep(0.01)
        return seen

    stream = http.client.HTTPConnection("127.0.0.1", beta.nodes[0].port, timeout=120)
    stream.request("GET", f"/v1/conversations/{pad}/events",
                   headers={"Authorization": "Bearer " + beta.tokens["bob"]})
    events = stream.getresponse()
    need(events.status == 200, "no stream")
    if not CONTROL:
        wrong = rig.folder / "wrong"
        lattice("keys", "init", gamma.name, "--keys", wrong)
        beta.tool("trust", "add", gamma.name, wrong / "root.pem")
        need(within(60, lambda: read()[1] == "stopped"), "the copy did not stop")
    for _ in range(POSTS):
        saved = alpha.post("alice", pad, os.urandom(20_000).hex())["version"]
    time.sleep(QUIET_SECONDS)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(states)
        beta.trust(gamma)
    seen = reading.result()
    stream.close()
    if any(state == "live" and version < saved for version, state in seen):
        return f"version {saved} was saved over {QUIET_SECONDS} s before, and Bob read {seen}"
    return None


if __name__ == "__main__":
    main(story)
