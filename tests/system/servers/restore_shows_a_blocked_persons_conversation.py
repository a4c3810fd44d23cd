"""A restore shows conversations of a blocked person, although the block was never lifted.

Bea, of beta, blocks Mal, of alpha, and Max, of beta, before the backup. Then each makes her the
only owner of a conversation. Her server hides them. Then beta is restored, with its old data at
hand.

Right: they stay hidden. Wrong: they are in her inbox, and she can read them.

--control: beta is restarted instead.
"""

import time

from access import back_up, restore
from rig import CONTROL, Domain, Rig, main, need, within
from sockets import Socket, Writer


def foist(domain: Domain, user: str, friend: str) -> str:
    pad, address = f"{domain.name}/unwanted", f"{user}@{domain.name}"
    roles = (address, "OWNER"), (friend, "READER"), ("bea@beta.test", "OWNER"), (address, "EDITOR")
    socket = Socket(domain.serving(), domain.tokens[user])
    socket.send(Writer(address, pad).submit(
        *({"set_participant": {"address": whom, "role": role}} for whom, role in roles)))
    need(socket.expect("saved", 30), f"{pad} was not created")
    domain.post(user, pad, "abuse")
    return pad


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("mal")
    beta.add("max")
    beta.add("bea")
    for whom in "mal@alpha.test", "max@beta.test":
        beta.save("bea", "PUT", "/blocks/" + whom)
    backup = back_up(beta)
    pads = foist(alpha, "mal", "max@beta.test"), foist(beta, "max", "mal@alpha.test")
    time.sleep(6)

    def inbox() -> list[str]:
        return [one["id"] for one in beta.save("bea", "GET", "/conversations")["conversations"]]

    need(not inbox() and all(beta.read("bea", pad) == 404 for pad in pads), "they are not hidden")
    if CONTROL:
        beta.stop()
        beta.start()
    else:
        restore(beta, backup)
    within(15, lambda: len(inbox()) == len(pads))
    if shown := inbox():
        blocks = beta.save("bea", "GET", "/blocks")
        return f"Bea has {blocks}, yet lists {shown} and reads {beta.read('bea', shown[0])}"
    return None


main(story)
