"""An erasure of one author's messages answers 413, "Nothing is erased", and has erased 50,000.

A bot has written 52,000 messages, and a conversation can have 50,000 erased. The owner asks to
erase the bot's. Either the call succeeds, or it is refused and erases nothing. The control has
48,000.
"""

from checker.wire import Json
from editors import Editor
from rig import CONTROL, Rig, main, need

COUNT = 48_000 if CONTROL else 52_000


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.add("bot")
    pad = alpha.create("ann", "pad", "bot@alpha.test")
    bot = Editor(alpha, "bot", pad)
    for first in range(1, COUNT, 4000):
        ops: list[Json] = []
        for n in range(first, first + 4000):
            ops.append({"add_message": {"id": n}})
            ops.append({"edit": {"message": n, "steps": [{"insert": {"text": "alert"}}]}})
        need(bot.submit(*ops) == "saved", "the bot cannot write")
    code, body = alpha.ask("ann", "POST", f"/conversations/{pad}/erasure/messages",
                           {"confirm": pad, "author": "bot@alpha.test"})
    texts = alpha.read("ann", pad)
    if isinstance(texts, int):
        return f"Ann gets {texts}"
    gone = COUNT - texts.count("alert")
    if gone != (body["erased"] if code == 200 else 0):
        return f"the answer was {code} {body}, and {gone} messages are erased"
    return None


main(story)
