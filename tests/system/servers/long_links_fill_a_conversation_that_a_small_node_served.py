"""A conversation that 0.4.0 served on nodes of 1.25 GiB is full after the upgrade.

It has 40 linked passages of 1,000 characters, and its history takes 120 KB. Its host refuses posts,
and a follower may not show it. In the control it has 20.

Tags: known issue
"""

import rig as harness
from rig import CONTROL, LATTICE, Rig, main, need, release
from upgrades import finish


def story(rig: Rig) -> str | None:
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    beta = rig.domain("beta.test", 1, release("0.4.0"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    for number in range(20 if CONTROL else 40):
        link = {"link": f"http://127.0.0.1:{rig.base + 50}/{number}?" + "q" * 2000}
        alpha.save("ann", "POST", f"{path}/messages",
                   {"spans": [{"text": "word " * 200, "attributes": link}]})
    before = beta.read("bob", pad)
    need(isinstance(before, list), f"0.4.0 answers {before}")
    for domain in alpha, beta:
        domain.stop()
        domain.nodes[0].launcher = LATTICE
        domain.start()
        finish(domain.nodes[0])
    answers = {
        "a post": alpha.api("ann", "POST", f"{path}/messages", {"text": "more"}),
        "a read at the follower": beta.api("bob", "GET", path)}
    return "; ".join(f"{what} gets {answer}" for what, answer in answers.items()
                     if answer[0] not in (200, 201)) or None


main(story)
