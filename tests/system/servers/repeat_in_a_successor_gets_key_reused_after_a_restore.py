"""A bot's post in another domain's successor is saved. The bot's domain is restored from a backup
that is older than the successor, and the bot repeats its post before the link is back. The repeat
must get the first answer, or 503, and never a 4xx, which says that nothing was changed.

With --control the conversation is no successor.
"""

import signal
import threading

from access import back_up, restore
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bot")
    old = alpha.create("ann", "outage", "bot@beta.test")
    backup = back_up(beta)
    if CONTROL:
        new = alpha.create("ann", "another", "bot@beta.test")
    else:
        new = alpha.save("ann", "POST", f"/conversations/{old}/successor", {})["conversation"]

    def post() -> tuple[int, object]:
        path = f"/conversations/{new}/messages?wait=10"
        return beta.ask("bot", "POST", path, {"text": "Disk full"}, "disk-full")

    until("the bot reads it", lambda: beta.texts("bot", new) == ["first"])
    first = post()
    need(first[0] == 201, f"the post got {first}")
    rig.relay.send(signal.SIGSTOP)
    restore(beta, backup)
    threading.Timer(0.5, rig.relay.send, [signal.SIGCONT]).start()
    again = post()
    return None if again == first else f"the repeat of {first} got {again}, and then {post()}"


main(story)
