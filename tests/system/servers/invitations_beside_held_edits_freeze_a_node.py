"""One edit that invites many people, beside many held edits, freezes a node of the follower.

The host is down, and 40,000 keystrokes of ten people are held. Bob's program then invites 2,000
people in one edit. Cat posts in a conversation of their own domain.

--apart: 500 people, each by a writer of its own, as the web app invites.
--control: the edit invites one person.
"""

import sys
import time

import rig as harness
from rig import CONTROL, Rig, call, each, main, need, steadily, within
from sockets import Socket, Writer

harness.OPTIONS = harness.OPTIONS.replace("-XX:TieredStopAtLevel=1", "")
TYPISTS, KEYS, GUESTS = 10, 4000, 2000


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    typists = [f"typist{n}" for n in range(TYPISTS)]
    alpha.add("ann")
    each(beta.add, [*typists, "cat"])
    bob = {"name": "bob", "password": "correct horse"}
    need(steadily(lambda: beta.serving().admin("POST", "/accounts", [bob]))[0] == 204, "no Bob")
    beta.tokens["bob"] = steadily(
        lambda: call(beta.serving().port, "POST", "/v1/sign-in", body=bob))[1]["token"]
    pad = alpha.create("ann", "plan", *(f"{name}@beta.test" for name in [*typists, "bob"]))
    own = beta.create("cat", "own")
    beta.save("bob", "GET", "/conversations/" + pad)
    alpha.stop()

    def opened(name: str) -> tuple[Socket, Writer]:
        socket = Socket(beta.leader(), beta.tokens[name])
        socket.send({"open": {"conversation": pad}})
        return socket, Writer(f"{name}@beta.test", pad, socket.expect("snapshot", 30))

    def type_in(name: str) -> None:
        socket, writer = opened(name)
        message = 1 + typists.index(name)
        socket.send(writer.submit({"add_message": {"id": message}}))
        for _ in range(KEYS // 100):
            key = {"edit": {"message": message, "steps": [{"insert": {"text": "k"}}]}}
            socket.send(*(writer.submit(key) for _ in range(100)))
            end = time.monotonic() + 30
            while not any(held["number"] == writer.head["number"] - 1
                          for held in socket.all("held")):
                need(time.monotonic() < end, f"not held: {socket.heard[-3:]}")
                socket.expect("held", 1, len(socket.all("held")) + 1)
            socket.heard.clear()
        socket.link.close()

    each(type_in, typists)
    leader = beta.leader()
    socket, writer = opened("bob")
    people = [f"p{n}@alpha.test" for n in range(1 if CONTROL else GUESTS)]
    beta.post("cat", own, "before", leader)
    began = time.monotonic()
    ops = [{"set_participant": {"address": one, "role": "READER"}} for one in people]
    if "--apart" in sys.argv:
        snapshot = socket.expect("snapshot", 1)
        socket.send(*(Writer("bob@beta.test", pad, snapshot).submit(op) for op in ops[:500]))
    else:
        socket.send(writer.submit(*ops))
    time.sleep(0.3)
    posted = within(180, lambda: beta.api("cat", "POST", f"/conversations/{own}/messages",
                                          {"text": "still here?"}, "key", leader)[0] == 201)
    took = time.monotonic() - began
    said = (f"Cat's post at that node was saved: {posted}, after {took:.1f} s. "
            f"The leader changed: {beta.leader() is not leader}")
    print(said)
    return said if took > 4 else None


main(story)
