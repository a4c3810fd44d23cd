"""An editor's deletions are saved, and then nobody can read the conversation or remove him.

It is from 0.4.0, on a node of 1.25 GiB, and is shown only because its links count once a run.
Bob deletes every other character, which splits the runs. Deleting and removing must still work.

--control: he deletes as many characters, side by side. --old: the node stays at 0.4.0.

Tags: known issue
"""

import sys

import rig as harness
from rig import CONTROL, LATTICE, Rig, each, main, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"
    link = {"link": f"http://127.0.0.1:{rig.base + 50}/?" + "q" * 2000}
    posts = [alpha.save("ann", "POST", f"{path}/messages",
                        {"spans": [{"text": "word " * 200, "attributes": link}]})
             for _ in range(85)]
    if "--old" not in sys.argv:
        install(alpha.nodes[0], LATTICE)
        finish(alpha.nodes[0])
    edits = ([{"position": 0, "delete": 500}] if CONTROL
             else [{"position": 2 * at, "delete": 1} for at in range(500)])
    for post in posts:
        if alpha.api("bob", "PATCH", f"{path}/messages/{post['message']}",
                     {"version": post["version"], "edits": edits})[0] != 200:
            break
    first = f"{path}/messages/{posts[0]['message']}?version={posts[0]['version']}"
    answers = {"a read": alpha.api("ann", "GET", f"{path}/participants"),
               "a deletion": alpha.api("ann", "DELETE", first),
               "a removal": alpha.api("ann", "DELETE", f"{path}/participants/bob@alpha.test")}
    return "; ".join(f"{what} gets {answer}" for what, answer in answers.items()
                     if answer[0] != 200) or None


main(story)
