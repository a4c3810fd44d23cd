"""A conversation that 0.4.0 served on a node of 1.25 GiB must open there after the upgrade.

It has 40 linked passages of 1,000 characters, and its history takes 120 KB. One must be able to
read it, delete from it and be removed. In the control it has 20.
"""

import rig as harness
from rig import CONTROL, LATTICE, Rig, each, main, need, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"
    for number in range(20 if CONTROL else 40):
        link = {"link": f"http://127.0.0.1:{rig.base + 50}/{number}?" + "q" * 2000}
        last = alpha.save("ann", "POST", f"{path}/messages",
                          {"spans": [{"text": "word " * 200, "attributes": link}]})
    install(alpha.nodes[0], alpha.nodes[0].launcher)
    before = alpha.read("bob", pad)
    need(isinstance(before, list), f"0.4.0 answers {before}")
    alpha.stop()
    alpha.nodes[0].launcher = LATTICE
    alpha.start()
    finish(alpha.nodes[0])
    answers = {
        "a read": alpha.api("bob", "GET", path),
        "an earlier version": alpha.api("bob", "GET", f"{path}?version={last['version'] - 1}"),
        "an export": alpha.api("bob", "GET", f"{path}/export?format=history"),
        "a deletion": alpha.api(
            "ann", "DELETE", f"{path}/messages/{last['message']}?version={last['version']}"),
        "a removal": alpha.api("ann", "DELETE", f"{path}/participants/bob@alpha.test")}
    return "; ".join(f"{what} gets {answer}" for what, answer in answers.items()
                     if answer[0] != 200) or None


main(story)
