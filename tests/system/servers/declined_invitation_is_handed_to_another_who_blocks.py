"""Someone who blocks an inviter is shown the conversation, as its owner, by a neighbour's decline.

Bob and Cat both block Ann. She invites both, with Bob as the only owner. Their server leaves in
Bob's name, and names Cat as the heir. In the control Ann stays an owner, so no heir is named.
"""

from rig import CONTROL, Rig, each, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    each(beta.add, ("bob", "cat"))
    for user in "bob", "cat":
        beta.save(user, "PUT", "/blocks/ann@alpha.test")
    roles = {"bob@beta.test": "owner", "cat@beta.test": "editor",
             "ann@alpha.test": "owner" if CONTROL else "reader"}
    people = [{"address": address, "role": role} for address, role in roles.items()]
    alpha.save("ann", "POST", "/conversations",
               {"name": "spam", "title": "Unwanted", "participants": people})

    def listed() -> object:
        return beta.ask("cat", "GET", "/conversations")[1]["conversations"]

    if within(15, listed):
        print(alpha.ask("ann", "GET", "/conversations/alpha.test/spam/changes?after=1"))
        return f"Cat blocks Ann, and her inbox has {listed()}"
    return None


main(story)
