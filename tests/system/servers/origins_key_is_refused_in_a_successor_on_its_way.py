"""A bot of another domain posts under a key. Ann continues the conversation, and the bot posts in
the successor under the same key, before its own server has that. A key belongs to one
conversation, so the post must be saved. It is refused for good, with `duplicate_message`.

With --control the bot reads the successor first.
"""

import signal
import threading

from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bot")
    old = alpha.create("ann", "outage", "bot@beta.test")

    def post(conversation: str, text: str) -> tuple[int, object]:
        path = f"/conversations/{conversation}/messages?wait=10"
        return beta.ask("bot", "POST", path, {"text": text}, "disk-full")

    need(post(old, "Disk full")[0] == 201, "the first post was not saved")
    rig.relay.send(signal.SIGSTOP)
    new = alpha.save("ann", "POST", f"/conversations/{old}/successor", {})["conversation"]
    threading.Timer(0.5, rig.relay.send, [signal.SIGCONT]).start()
    if CONTROL:
        until("the bot reads it", lambda: beta.texts("bot", new) == ["first", "Disk full"])
    answers = [post(new, "Still full") for _ in range(2)]
    return None if answers[1][0] == 201 else f"the post and its repeat got {answers}"


main(story)
