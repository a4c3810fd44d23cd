"""Erasing a person's messages exits 0, and leaves their copies in a successor that lacks them.

Bob leaves the firm, and is disabled. Ann continues a conversation, so he does not come along. The
operator then erases all of Bob's messages. A copied message counts as its first author's, but the
command never looks at the successor. In the control he is disabled only after it was made.

Tags: known issue
"""

import time

from rig import CONTROL, Rig, each, main, need

SECRET = "Bob's home address"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad, node = alpha.create("ann", "pad", "bob@alpha.test"), alpha.serving()
    alpha.post("bob", pad, SECRET)
    if not CONTROL:
        node.cli("accounts", "disable", "bob")
        alpha.save("ann", "DELETE", f"/conversations/{pad}/participants/bob@alpha.test")
    heir = alpha.save("ann", "POST", f"/conversations/{pad}/successor", {"name": "heir"})
    node.cli("accounts", "disable", "bob")
    time.sleep(1)

    said = node.cli("erase-messages", "--person", "bob", "--yes", check=False)
    texts = alpha.read("ann", heir["conversation"])
    need(isinstance(texts, list), f"Ann reads {texts}")
    if said[0] == 0 and SECRET in str(texts):
        left = alpha.ask("ann", "GET", f"/conversations/{heir['conversation']}/erasure/messages"
                                       "?author=bob@alpha.test")
        return f"the command said {said}, Ann reads {texts}, and the host counts {left}"
    return None


main(story)
