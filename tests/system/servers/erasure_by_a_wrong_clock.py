"""A host's clock jumps three years, and its periods of retention erase what is an hour old.

Afterwards three days do pass, as a new key proves, and both periods must end. It needs libfaketime.

Tags: long """

import time

from erasing import SECRET, on_disks, reach, states
from preloaded import clock_in
from rig import Rig, main, need, steadily, until, within

FIRST_LOOK_SECONDS = 60


def story(rig: Rig) -> str | None:
    hosts, members = rig.folder / "host's clock", rig.folder / "member's clock"
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    for domain, clock, name in (alpha, hosts, "ann"), (beta, members, "bob"):
        clock.write_text("+0")
        with clock_in(clock):
            domain.start()
        domain.add(name)
    pads = [alpha.create("ann", name, "bob@beta.test") for name in ("operators", "owners", "kept")]
    posted = [beta.post("bob", pad, SECRET if pad != pads[2] else "old") for pad in pads]
    alpha.save("ann", "PATCH", f"/conversations/{pads[1]}", {"attributes": {"!retention": "2"}})
    alpha.serving().cli("retention", "set", 2, "--conversation", pads[0])

    def erased() -> list[str]:
        code, body = steadily(lambda: alpha.serving().admin("GET", "/erasures"))
        need(code == 200, f"the list of erasures: {body}")
        return [one["conversation"] for one in body]

    hosts.write_text("+1096d")
    time.sleep(FIRST_LOOK_SECONDS + 15)
    alpha.stop()
    with clock_in(hosts):
        alpha.start()
    time.sleep(FIRST_LOOK_SECONDS + 15)
    hosts.write_text("+0")
    if early := erased():
        return f"the wrong clock has erased {early}"
    beta.post("bob", pads[2], "the clock is right again")
    if (texts := [beta.read("bob", pad) for pad in pads[:2]]) != [["first", SECRET]] * 2:
        return f"the member has {texts}"

    for domain, clock in (alpha, hosts), (beta, members):
        domain.stop()
        clock.write_text("+3d")
        with clock_in(clock):
            domain.tool("keys", "rotate", "--in-minutes", 0)
            domain.start()
    until("they talk again", lambda: beta.post("bob", pads[2], "three days later"))
    old = {"confirm": pads[2], "messages": [posted[2]["message"]]}
    got = beta.ask("bob", "POST", f"/conversations/{pads[2]}/erasure/messages", old)
    if got[0] != 403:
        return f"an author erases what is older than a day: {got}"
    if not within(3 * FIRST_LOOK_SECONDS, lambda: erased() == pads[:2], 1):
        return f"after three days only {erased()} are erased"
    if not reach(alpha, "/erasures", alpha="erased", beta="erased"):
        return f"after three days: {states(alpha, '/erasures')}"
    for domain in alpha, beta:
        domain.serving().cli("scrub")
    return on_disks(alpha, restart=False) + on_disks(beta, restart=False) or None


main(story)
