"""After a restore brings back a lifted block, the repeat of a saved write gets 404 for good.

The backup has Bob's block of Ann. He lifts it, is invited, posts under a key and leaves. His domain
is restored, with its old data in place. In the control the backup has no block.
"""

import time

import access
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    if not CONTROL:
        beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    path = "/conversations/" + alpha.create("ann", "pad", "bob@beta.test")
    beta.save("bob", "GET", path)

    def post() -> tuple[int, object]:
        return beta.ask("bob", "POST", path + "/messages?wait=10", {"text": "mine"}, "key")

    first = post()
    need(first[0] == 201, f"the post got {first}")
    beta.save("bob", "DELETE", path + "/participants/bob@beta.test")
    access.restore(beta, backup)
    time.sleep(8)
    post()
    time.sleep(8)
    again = post()
    return None if again == first else f"the first answer was {first}, and a repeat got {again}"


main(story)
