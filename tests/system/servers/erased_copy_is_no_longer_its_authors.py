"""Once a person's copied messages are erased, the host says that none was, and gives no states.

Ann erases Bob's messages in a successor. The repeat with the same key, and the read by which a
program waits for the domains, must count the message and give the states. They say `erased: 0`
with no domains, while Beta is down and still has the text. The control erases in the original.

Tags: known issue
"""

from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    beta.add("cat")
    pad = alpha.create("ann", "pad", "bob@alpha.test", "cat@beta.test")
    alpha.post("bob", pad, "hunter2")
    if not CONTROL:
        pad = alpha.save("ann", "POST", f"/conversations/{pad}/successor", {})["conversation"]
    until("Beta has it", lambda: beta.texts("cat", pad) == ["first", "hunter2"])
    beta.stop()

    path = f"/conversations/{pad}/erasure/messages"
    body = {"confirm": pad, "author": "bob@alpha.test"}
    first = alpha.ask("ann", "POST", path, body, "erase-1")
    need(first[0] == 200 and first[1]["erased"] == 1, f"the erasure: {first}")
    again = alpha.ask("ann", "POST", path, body, "erase-1")
    read = alpha.ask("ann", "GET", f"{path}?author=bob@alpha.test")
    anns = alpha.ask("ann", "GET", f"{path}?author=ann@alpha.test")
    if anns[1]["erased"] or any(it["erased"] != 1 or "beta.test" not in it["domains"]
                                for _, it in (again, read)):
        return f"the repeat got {again}, the read {read}, and of Ann's messages {anns}"
    return None


main(story)
