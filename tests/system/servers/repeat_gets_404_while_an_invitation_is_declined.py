"""The repeat of a saved write gets 404 while its author's server declines a later invitation.

Bob posts under a key, leaves, and blocks Ann. She adds him again. His program repeats the post.
In the control he blocks nobody.
"""

import time

import links
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    links.federate(rig)
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "pad", "bob@beta.test")
    beta.save("bob", "GET", path)

    def post() -> tuple[int, object]:
        return beta.ask("bob", "POST", path + "/messages?wait=10", {"text": "mine"}, "key")

    first = post()
    need(first[0] == 201, f"the post got {first}")
    beta.save("bob", "DELETE", path + "/participants/bob@beta.test")
    if not CONTROL:
        beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    need(post() == first, "the repeat differs before the invitation")
    alpha.save("ann", "PUT", path + "/participants/bob@beta.test", {"role": "editor"})
    end = time.monotonic() + 8
    while time.monotonic() < end:
        if (again := post()) != first:
            return f"the first answer was {first}, and a repeat got {again}"
        time.sleep(0.05)
    return None


main(story)
