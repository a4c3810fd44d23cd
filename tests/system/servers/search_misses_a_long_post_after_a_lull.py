"""A search and the inbox's order lack a post of 4 KB that the host has saved.

Bob, of beta, takes part in two conversations of alpha, which are quiet for 40 s. Ann posts 4 KB in
the older one. Half a second after it is saved, Bob searches for a word of it, and lists his latest
conversation. A first page should wait for what other hosts have saved.

--control: the post is short.
"""

import time

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    old, _ = (alpha.create("ann", name, "bob@beta.test") for name in ("old", "new"))
    time.sleep(45)
    beta.save("bob", "GET", "/conversations?q=zebra")
    alpha.post("ann", old, "zebra " + "word " * (1 if CONTROL else 800))
    time.sleep(0.5)
    pages = [beta.save("bob", "GET", f"/conversations?{query}") for query in ("q=zebra", "limit=1")]
    found, top = ([one["id"] for one in page["conversations"]] for page in pages)
    return None if found == top == [old] else f"the search gives {pages[0]}, and the top is {top}"


main(story)
