"""A limited token that creates a conversation with `!retention` is told for ever to repeat it.

It must get a refusal. In the control the token has no limit, and gets 422.
"""

import time

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    limit = {} if CONTROL else {"expiresMs": int(time.time() + 3600) * 1000}
    alpha.tokens["bot"] = alpha.save("ann", "POST", "/tokens", {"label": "bot"} | limit)["token"]
    body = {"name": "pad", "attributes": {"!retention": "1"}}
    answers = [alpha.api("bot", "POST", "/conversations", body, "one") for _ in range(3)]
    return None if answers[-1][0] in (403, 422) else f"the calls get {answers}"


main(story)
