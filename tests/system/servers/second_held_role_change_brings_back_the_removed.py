"""A role change that undoes a held one adds someone again whom the owner has removed.

The relay is down. Bob makes Dan, an editor, a reader, and then an editor again. Ann removes Dan.

--control: Bob makes only the first change.
"""

from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("dan")
    beta.add("bob")
    conversation = alpha.create("ann", "plan", "bob@beta.test", "dan@alpha.test")
    dan = f"/conversations/{conversation}/participants/dan@alpha.test"
    beta.save("bob", "GET", "/conversations/" + conversation)
    rig.relay.stop()
    roles = ["reader"] if CONTROL else ["reader", "editor"]

    def send(wait: int) -> list[int]:
        return [beta.ask("bob", "PUT", f"{dan}?wait={wait}", {"role": role}, role)[0]
                for role in roles]

    need(set(send(0)) == {202}, "the writes were not held")
    alpha.save("ann", "DELETE", dan)
    alpha.post("ann", conversation, "SECRET")
    rig.relay.start()
    until("all are answered", lambda: 202 not in send(5))
    read = alpha.read("dan", conversation)
    return None if read == 404 else f"Bob's changes got {send(0)}, and Dan reads {read}"


main(story)
