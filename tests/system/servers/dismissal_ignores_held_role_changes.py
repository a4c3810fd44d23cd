"""An owner's departure makes someone owner whom his own held writes have just demoted.

Bob is the only owner, and has not written. While the host is down he makes Dan a reader and Cat
an owner, and then leaves. Each is answered as held before the next is made.

--control: the host is up, so each is saved before the next.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    for name in ("ann", "cat", "dan"):
        alpha.add(name)
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "plan", "dan@alpha.test")
    people = path + "/participants/"
    for address, role in (
            "cat@alpha.test", "reader"), ("bob@beta.test", "owner"), ("ann@alpha.test", "reader"):
        version = alpha.save("ann", "PUT", people + address, {"role": role})["version"]
    beta.save("bob", "GET", f"{path}?version={version}")
    if not CONTROL:
        alpha.stop()
    writes = [("PUT", "dan@alpha.test", {"role": "reader"}),
              ("PUT", "cat@alpha.test", {"role": "owner"}),
              ("DELETE", "bob@beta.test", None)]

    def send(wait: int) -> list[int]:
        return [beta.ask("bob", method, f"{people}{address}?wait={wait}", body, address)[0]
                for method, address, body in writes]

    need(send(10 if CONTROL else 0) == [200 if CONTROL else 202] * 3, "the writes were not taken")
    if not CONTROL:
        alpha.start()
    need(send(10) == [200] * 3, "the writes were not saved")
    roles = {it["address"][:3]: it["role"] for it in alpha.save("ann", "GET", path)["participants"]}
    return None if roles == {
        "ann": "reader", "cat": "owner", "dan": "reader"} else f"the roles are {roles}"


main(story)
