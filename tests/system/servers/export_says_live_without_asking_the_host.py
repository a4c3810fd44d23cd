"""An operator's export is called live, and lacks saved edits, if its first local address is barred.

Ann of alpha invites Abe and Bob of beta. Abe gets his account only afterwards, so his invitation
does not count. Beta's link fails, and Ann saves a post. Beta's operator exports the conversation.
The export must say that it may lack later changes. In the control Abe has his account first.
"""

import time
from urllib.request import Request, urlopen

import links
from rig import CONTROL, Rig, lattice, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    node, file = beta.nodes[0], rig.folder / "export"
    alpha.add("ann")
    beta.add("bob")
    if CONTROL:
        beta.add("abe")
    plans = alpha.create("ann", "plans", "abe@beta.test", "bob@beta.test")
    until("beta has it", lambda: plans in str(node.admin("GET", "/heads")))
    beta.add("abe")
    time.sleep(10)
    links.cut(rig, beta)
    saved = alpha.post("ann", plans, "later")["version"]
    time.sleep(2)
    request = Request(f"http://127.0.0.1:{node.port}/admin/export?conversation={plans}",
                      headers={"Authorization": "Bearer " + node.secret})
    with urlopen(request, timeout=60) as answer:
        state = answer.headers["Lattice-Status"]
        file.write_bytes(answer.read())
    if state != "live":
        return None
    reached = lattice("verify", file, "--keys", beta.keys)[1].splitlines()[1].split()[1]
    return f"the export is called live at version {reached}, though {saved} was saved before it"


if __name__ == "__main__":
    main(story)
