"""A dismissal that crosses its author's demotion is refused as forbidden, though anyone may leave.

Bob has never written, and is the only owner whom his server knows of. While the relay is down he
dismisses the invitation, and Ann, who was disabled and is enabled again, demotes him. In the
control she does not.
"""

import access
from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "cat@alpha.test")
    path = f"/conversations/{pad}/participants"
    access.give(alpha, "ann", pad, "bob@beta.test", "owner")
    alpha.serving().admin("POST", "/accounts/ann/disable")
    until("beta knows", lambda: "disabled" in str(beta.ask("bob", "GET", path)))
    rig.relay.stop()
    alpha.serving().admin("POST", "/accounts/ann/enable")
    del alpha.tokens["ann"]
    alpha.add("ann")
    until("Ann is back", lambda: "disabled" not in str(alpha.ask("ann", "GET", path)))
    if not CONTROL:
        access.give(alpha, "ann", pad, "bob@beta.test", "editor")
    held = beta.ask("bob", "DELETE", path + "/bob@beta.test?wait=0", key="key")
    need(held[0] == 202, f"the dismissal got {held}")
    rig.relay.start()
    until("it is answered",
          lambda: beta.ask("bob", "DELETE", path + "/bob@beta.test", key="key")[0] != 202)
    answer = beta.ask("bob", "DELETE", path + "/bob@beta.test", key="key")
    return None if answer[0] == 200 else f"Bob's dismissal got {answer}"


main(story)
