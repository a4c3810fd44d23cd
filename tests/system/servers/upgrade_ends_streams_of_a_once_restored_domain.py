"""After an upgrade from 0.2.0, a stream ends as `diverged` though no version was lost.

Beta was restored once, under 0.2.0. Later a program follows a conversation of alpha's there, until
beta is stopped for the upgrade. It must go on from its last id. The control has no restore.
"""

import http.client
from contextlib import closing

from rig import CONTROL, LATTICE, Rig, each, main, need, release


def story(rig: Rig) -> str | None:
    old = release("0.2.0")
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3, old)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    beta.nodes[0].cli("backup", rig.folder / "backup")
    if not CONTROL:
        beta.stop()
        each(lambda node: node.cli("restore", rig.folder / "backup", "--keep-tokens"), beta.nodes)
        beta.start()
    pad = alpha.create("alice", "pad", "bob@beta.test")

    def first_event(**headers: str) -> dict[str, str]:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers["Authorization"] = "Bearer " + beta.tokens["bob"]
        link = http.client.HTTPConnection("127.0.0.1", beta.serving().port, timeout=20)
        with closing(link):
            link.request("GET", f"/v1/conversations/{pad}/events", headers=headers)
            answer, event = link.getresponse(), dict[str, str]()
            need(answer.status == 200, f"the stream answers {answer.status}")
            while "data" not in event:
                line = answer.readline().decode()
                need(line, "the stream broke off")
                name, _, value = line.strip().partition(": ")
                event[name] = value
            return event

    beta.post("bob", pad, "just before the upgrade")
    last = first_event()["id"]
    beta.stop()
    for node in beta.nodes:
        node.launcher = LATTICE
    beta.start()
    event = first_event(Last_Event_ID=last)
    return None if event["event"] == "ready" else f"resuming from {last} gets {event['data']}"


if __name__ == "__main__":
    main(story)
