"""After an erasure, two members have different documents at one version, with one history hash.

On 0.6.0 Bob sets the attribute `erase.`, which a blank salt clears and a true one does not. Both
domains are upgraded, and Ann erases a message. Her domain scrubs and restarts, and his has a hold.
Until the upgrade is finished the erasure must be refused, with its remedy.

Tags: long """

from erasing import reach
from rig import CONTROL, LATTICE, Rig, main, need, release, until
from upgrades import finish, upgrade

KEY = "erase.x" if CONTROL else "erase."


def story(rig: Rig) -> str | None:
    alpha, beta = (rig.domain(name, 1, release("0.6.0")) for name in ("alpha.test", "beta.test"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    until("Bob has it", lambda: beta.texts("bob", pad) == ["first"])
    beta.serving().cli("holds", "add", "--everything")
    beta.save("bob", "PATCH", path, {"attributes": {KEY: "saved"}})
    choice = {"confirm": pad, "messages": [alpha.post("ann", pad, "secret")["message"]]}
    upgrade(beta)
    alpha.stop()
    alpha.nodes[0].launcher = LATTICE
    alpha.start()
    code, early = alpha.ask("ann", "POST", path + "/erasure/messages", choice)
    if not CONTROL and (code != 422 or "clear its attribute" not in str(early)):
        return f"before the upgrade is finished the erasure gets {code} {early}"

    finish(alpha.nodes[0])
    alpha.save("ann", "POST", path + "/erasure/messages", choice)
    need(reach(alpha, alpha="erased", beta="kept"), "the erasure does not end")
    alpha.stop()
    alpha.start()
    last = alpha.post("ann", pad, "later")["version"]
    until("Bob has that", lambda: beta.ask("bob", "GET", path)[1].get("version") == last)
    heads = [one.serving().admin("POST", "/inspect", [pad])[1] for one in (alpha, beta)]
    if heads[0] != heads[1]:
        return f"at version {last} they have {heads}"
    code, again = beta.ask("bob", "PATCH", path, {"attributes": {KEY: "again"}})
    return None if code == (200 if CONTROL else 422) else f"setting it again gets {code} {again}"


main(story)
