"""A ban of a long address must reach no node that still runs 0.6.0, since it would end there.

Alpha has one upgraded node. While that leads, a partner on 0.6.0 sends it such a ban. While an old
node leads, Ann sends one through the upgraded node. Cat, at an upgraded partner, sends one too.
Each must be refused. In the control the address has 122 characters, and each is saved.
"""

from access import give
from editors import Editor
from rig import CONTROL, LATTICE, Rig, main, release, until
from upgrades import install

ADDRESS = "e" * (57 if CONTROL else 58) + "@" + "d" * 59 + ".test"
BAN = {"set_attribute": {"key": "!ban." + ADDRESS, "value": "1"}}


def story(rig: Rig) -> str | None:
    old = release("0.6.0")
    alpha, beta = rig.domain("alpha.test", 3, old), rig.domain("beta.test", 1, old)
    gamma = rig.domain("gamma.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    gamma.add("cat")
    pad = alpha.create("ann", "pad")
    give(alpha, "ann", pad, "bob@beta.test", "owner")
    give(alpha, "ann", pad, "cat@gamma.test", "owner")
    until("both have it", lambda: beta.texts("bob", pad) == gamma.texts("cat", pad) == ["first"])
    give(alpha, "ann", pad, "_all@alpha.test", "editor")
    new = alpha.nodes[0]
    install(new, LATTICE)

    alpha.lead_by(new)
    answers = [Editor(beta, "bob", pad).submit(BAN)]
    alpha.lead_by(*alpha.nodes[1:])
    answers += [Editor(alpha, "ann", pad, new).submit(BAN), Editor(gamma, "cat", pad).submit(BAN)]
    code, body = alpha.ask("ann", "PATCH", f"/conversations/{pad}",
                           {"attributes": {"!ban." + ADDRESS: "1"}}, "ban", new)
    answers.append("saved" if code == 200 else f"{code} {body}")
    print(answers)

    if not all(("saved" if CONTROL else "cannot be banned") in answer for answer in answers):
        return f"the bans got {answers}"
    alpha.post("ann", pad, "again")
    texts = [alpha.read("ann", pad, node) for node in alpha.nodes]
    return None if texts == [["first", "again"]] * 3 else f"the host has {texts}"


main(story)
