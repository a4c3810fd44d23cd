"""A write that has waited over 6 s at a node, and whose client has closed, is still applied.

While a host is away, a bot's held posts wait for it, and fill the bot's share of one node. A
title that it sets queues behind them, and it hangs up. Seven seconds after sending that, it saves
another title through another node. Right: that stands. Wrong: the old call replaces it.

--control: there are no waiting posts.
"""

import http.client
import json
import time

import links
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    beta.add("bot")
    beta.add("cat")
    far, near = alpha.create("ann", "far", "bot@beta.test"), beta.create("bot", "near")
    beta.post("bot", far, "hello")

    def send(method: str, path: str, body: object) -> http.client.HTTPConnection:
        link = http.client.HTTPConnection("127.0.0.1", beta.nodes[0].port)
        link.request(method, "/v1" + path, json.dumps(body),
                     {"Authorization": "Bearer " + beta.tokens["bot"]})
        return link

    links.cut(rig, alpha)
    posts = [send("POST", f"/conversations/{far}/messages?wait=10", {"text": "x" * size})
             for size in ([] if CONTROL else [200_000] * 30 + [8000] * 60)]
    time.sleep(1.5)
    path = f"/conversations/{near}"
    first = send("PATCH", path, {"title": "investigating"})
    time.sleep(0.5)
    first.close()
    time.sleep(6.5)
    beta.save("bot", "PATCH", path, {"title": "resolved"}, beta.nodes[1])
    time.sleep(5)
    print("The posts:", {post.getresponse().status for post in posts})
    title = beta.save("bot", "GET", path)["attributes"]["title"]
    return None if title == "resolved" else f"the title has gone back to {title!r}"


main(story)
