"""A successor's 4xx is not final for its key, and its repeat does not get it again.

Bob asks for a successor before he is invited, and gets 404. Ann asks for one with an unknown
address, and is refused. Bob is then invited, and both repeat their calls. In the control nothing
changes between the calls.
"""

from access import give
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    pad = alpha.create("ann", "pad")
    wishes = {"bob": {}, "ann": {"participants": [{"address": "x@alpha.test", "role": "editor"}]}}

    def answers() -> list[tuple[int, str]]:
        got = [alpha.ask(user, "POST", f"/conversations/{pad}/successor", wish, "key")
               for user, wish in wishes.items()]
        return [(code, body.get("error", "")) for code, body in got]

    first = answers()
    need(first == [(404, "not_found"), (422, "unknown_account")], f"the first answers: {first}")
    if not CONTROL:
        give(alpha, "ann", pad, "bob", "editor")
    again = answers()
    return None if again == first else f"first {first}, and then {again}"


if __name__ == "__main__":
    main(story)
