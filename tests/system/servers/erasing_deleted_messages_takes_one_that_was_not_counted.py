"""An erasure of the deleted messages, at the version of its count, takes more than was counted.

Bob has cut all the words of his draft when Ann counts one deleted message. He then deletes the
draft, and she confirms. Two are erased. In the control he has left one letter by then.

Tags: known issue
"""

from rig import CONTROL, Rig, each, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"
    gone, draft = (alpha.post("bob", pad, text) for text in ("hunter2", "draft"))
    alpha.save("bob", "DELETE", f"{path}/messages/{gone['message']}?version={gone['version']}")
    cut = alpha.save("bob", "PATCH", f"{path}/messages/{draft['message']}",
                     {"version": draft["version"],
                      "edits": [{"position": 0, "delete": 4 if CONTROL else 5}]})
    _, count = alpha.ask("ann", "GET", f"{path}/erasure/messages?deleted=1")
    need(count["erasable"] == 1, f"the count: {count}")
    alpha.save("bob", "DELETE", f"{path}/messages/{draft['message']}?version={cut['version']}")
    _, done = alpha.ask("ann", "POST", f"{path}/erasure/messages",
                        {"confirm": pad, "deleted": True, "version": count["asOf"]})
    return None if done["erased"] == 1 else f"the count was {count}, and the erasure got {done}"


main(story)
