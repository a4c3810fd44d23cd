"""After `resume`, a member shows another document than its host at one version and hash, as live.

The host is restored while beta is down, and its operator ends the recovery. Beta returns with a
message that the host has lost, and stops at the fork. Ann then erases an earlier message, so the
span covers the fork. Beta's operator resumes the copy, which must stay stopped until the host's
answer agrees. The control deletes the message instead."""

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
    backup = back_up(alpha)
    beta.post("bob", pad, "pay 100")
    beta.stop()
    restore_on_new_disks(alpha, backup)
    alpha.serving().cli("end-recovery", "--yes")
    alpha.post("ann", pad, "pay nothing")
    beta.start()
    until("beta stops", lambda: "two different" in beta.serving().cli("status", check=False)[1])
    if CONTROL:
        alpha.save("ann", "DELETE",
                   f"{path}/messages/{posted['message']}?version={posted['version']}")
    else:
        alpha.save("ann", "POST", f"{path}/erasure/messages",
                   {"confirm": pad, "messages": [posted["message"]]})
        need(reach(alpha, alpha="erased"), "the host has not erased it")
    beta.serving().cli("resume", pad)
    time.sleep(5)
    alpha.post("ann", pad, "later")
    time.sleep(10)
    views = [domain.api(user, "GET", path) for domain, user in ((alpha, "ann"), (beta, "bob"))]
    if views[1][0] == 503 and beta.serving().status()["stopped"]:
        return None
    need(all(code == 200 for code, _ in views), f"{views}")
    shown = [(view["version"], view["hash"][:12], view.get("copy"),
              [message["text"] for message in view["messages"]]) for _, view in views]
    if "stopped" in str(shown[1][2]) or shown[0][3] == shown[1][3]:
        return None
    return f"the host shows {shown[0]}, and the member {shown[1]}"


main(story)
