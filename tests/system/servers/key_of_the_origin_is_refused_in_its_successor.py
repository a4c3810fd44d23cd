"""A bot posts under the Idempotency-Key "status". Someone continues the conversation in a new one,
and the bot posts there under the same key, which "belongs to one account in one conversation".
The post is refused for good with `duplicate_message`, since the copy has its message's id.

--control posts to a conversation that is no successor.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    a = rig.domain("a.test", 1)
    rig.federate()
    a.add("ann")
    a.add("bot")
    old = a.create("ann", "outage", "bot@a.test")
    first = a.ask("bot", "POST", f"/conversations/{old}/messages", {"text": "Down"}, "status")
    need(first[0] == 201, f"the first post got {first}")
    if CONTROL:
        new = a.create("ann", "other", "bot@a.test")
    else:
        new = a.save("ann", "POST", f"/conversations/{old}/successor")["conversation"]
    second = a.ask("bot", "POST", f"/conversations/{new}/messages", {"text": "Up"}, "status")
    return None if second[0] == 201 else f"the key's first use in {new} got {second}"


main(story)
