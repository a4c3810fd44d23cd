"""After two restores, and no override, a host shows another document than its member, as live.

While beta is down, Ann writes, and a second backup is taken. The host is restored from the first,
Ann writes something else, and erases an earlier message. The host is then restored from the second.
It must take the branch that it had last. The control deletes the message instead."""

import time

from access import back_up, restore_on_new_disks
from erasing import SECRET, reach
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    posted = alpha.post("ann", pad, SECRET)
    until("Bob reads it", lambda: SECRET in str(beta.texts("bob", pad)))
    first = back_up(alpha, "first")
    beta.stop()
    alpha.post("ann", pad, "pay 100")
    second = back_up(alpha, "second")
    restore_on_new_disks(alpha, first)
    beta.start()
    alpha.post("ann", pad, "pay nothing")
    time.sleep(5)
    if CONTROL:
        alpha.save("ann", "DELETE",
                   f"{path}/messages/{posted['message']}?version={posted['version']}")
    else:
        alpha.save("ann", "POST", f"{path}/erasure/messages",
                   {"confirm": pad, "messages": [posted["message"]]})
        need(reach(alpha, alpha="erased", beta="erased"), "it was not erased")
    until("Bob reads it", lambda: "pay nothing" in str(beta.texts("bob", pad)))

    restore_on_new_disks(alpha, second)
    alpha.post("ann", pad, "later")
    until("Bob reads on", lambda: "later" in str(beta.texts("bob", pad)))
    views = [domain.ask(user, "GET", path) for domain, user in ((alpha, "ann"), (beta, "bob"))]
    need(all(code == 200 for code, _ in views), f"{views}")
    shown = [(view["version"], view["hash"][:12], view["copy"],
              [message["text"] for message in view["messages"]]) for _, view in views]
    if shown[0][3] == shown[1][3]:
        return None
    codes = [domain.serving().cli("status", check=False)[0] for domain in rig.domains]
    return f"the host shows {shown[0]}, and the member {shown[1]}; status exits {codes}"


main(story)
