"""A successor takes along someone whose held removal is saved during the call.

While the link is cut, Bob removes Cat (202), and Ann types a lot at the host. The link returns, and
Bob asks for successors while his server catches up. None should have Cat. It is tried a few times.

--control: Bob waits until the removal is saved.
--invite: Bob removes many, and invites them again with another role. None should be refused.
"""

import sys
import time

import links
from rig import CONTROL, Rig, each, main, need, until
from sockets import Socket, Writer

INVITE = "--invite" in sys.argv
GUESTS = [f"cat{n}" for n in range(600 if INVITE else 1)]


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ["ann", *GUESTS])
    beta.add("bob")
    guests = [f"{name}@alpha.test" for name in GUESTS]
    for turn in range(20):
        pad = alpha.create("ann", f"pad{turn}", "bob@beta.test", *guests)
        if wrong := attempt(rig, pad, guests):
            return f"in try {turn + 1}, {wrong}"
    return None


def attempt(rig: Rig, pad: str, guests: list[str]) -> str | None:
    alpha, beta = rig.domains
    path = f"/conversations/{pad}"
    beta.save("bob", "GET", path)
    links.cut(rig, alpha)
    own = Socket(beta.nodes[0], beta.tokens["bob"])
    own.send(Writer("bob@beta.test", pad).submit(*({"remove_participant": it} for it in guests)))
    need(own.expect("held", 20), f"the removal was not held: {own.heard[-2:]}")
    own.link.close()
    socket, editor = Socket(alpha.nodes[0], alpha.tokens["ann"]), Writer("ann@alpha.test", pad)
    for burst in range(1, 11 if INVITE else 61):
        socket.send(*(editor.submit({"set_attribute": {"key": "title", "value": str(n)}})
                      for n in range(200)))
        need(socket.expect("saved", 30, 200 * burst), f"Ann's typing: {socket.heard[-2:]}")
    wrong: list[str] = []
    left, end = list(guests), [time.monotonic() + 60]

    def ask() -> None:
        while time.monotonic() < end[0] and left:
            if INVITE:
                beta.api("bob", "PUT", f"{path}/participants/{left.pop()}?wait=0",
                         {"role": "reader"})
                time.sleep(0.02)
                continue
            code, made = beta.api("bob", "POST", f"{path}/successor", {})
            if code == 201 and guests[0] in str(
                    beta.save("bob", "GET", f"/conversations/{made['conversation']}/participants")):
                wrong.append(f"{made['conversation']} has {guests[0]}")

    def is_saved() -> bool:
        return pad not in str(beta.ask("bob", "GET", "/held")[1])

    links.mend(rig, alpha)
    if CONTROL:
        until("the removal is saved", is_saved)
    threads = []
    for _ in range(12):
        threads.append(links.start(ask))
        time.sleep(0.03)
    until("the removal is saved", is_saved)
    end[0] = time.monotonic() + 0.5
    each(lambda thread: thread.join(), threads)
    if INVITE:
        until("all is answered", is_saved)
        listed = str(alpha.save("ann", "GET", f"{path}/participants"))
        wrong = [f"{it} was refused" for it in guests if it not in left and it not in listed]
    return f"{wrong[0]}, and {len(wrong) - 1} more" if wrong else None


main(story)
