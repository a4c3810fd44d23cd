"""A domain that was restored under a fast clock pushes no mention, even once the clock is right.

The restored node first starts with its clock a day ahead, as a new machine may. It is restarted
with the right time. Ann then mentions Bob. The control has no wrong clock. It needs libfaketime.
"""

from access import back_up
from preloaded import wrong_clock
from pushes import PushService
from rig import Rig, main, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    service = PushService(rig, alpha)
    pushes = service.pushed
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    service.subscribe("bob")
    backup = back_up(alpha)
    path, mention = f"/conversations/{pad}/messages", {"markdown": "[@b](mention:bob@alpha.test)"}
    alpha.save("ann", "POST", path, mention)
    until("the first mention is pushed", lambda: pushes)
    alpha.stop()
    node.cli("restore", backup, "--keep-tokens")
    with wrong_clock("+1d"):
        alpha.start()
    alpha.post("ann", pad, "we are back")
    alpha.stop()
    alpha.start()
    pushes.clear()
    alpha.save("ann", "POST", path, mention)
    if within(40, lambda: pushes):
        return None
    return f"a new mention is not pushed, and status exits {node.cli('status', check=False)[0]}"


if __name__ == "__main__":
    main(story)
