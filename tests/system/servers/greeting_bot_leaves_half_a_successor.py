"""A bot greets each conversation that it joins, under the Idempotency-Key "hello". It has done
so in a long conversation, which Ann then continues. The bot is told of the successor while that is
being copied, and greets it. Ann's call gets 409, which means that nothing changed, and so does each
repeat. But the successor is there, with its participants, and lacks the last messages for good.

--control gives each greeting a key of its own.
"""

import threading
import time

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    a = rig.domain("a.test", 3)
    rig.federate()
    a.add("ann")
    a.add("bot")
    old, new = a.create("ann", "outage", "bot@a.test"), "a.test/next"
    for number in range(20):
        a.post("ann", old, f"log {number} " + "x" * 100_000)

    def greet(conversation: str) -> None:
        a.ask("bot", "POST", f"/conversations/{conversation}/messages", {"text": "Hello"},
              conversation if CONTROL else "hello")

    def watch() -> None:
        while new not in str(a.api("bot", "GET", "/conversations")):
            time.sleep(0.02)
        greet(new)

    greet(old)
    a.post("ann", old, "Decision: roll back")
    bot = threading.Thread(target=watch, daemon=True)
    bot.start()
    answers = [a.ask("ann", "POST", f"/conversations/{old}/successor", {"name": "next"}, "go-on")
               for _ in range(2)]
    bot.join(20)
    need(not bot.is_alive(), "the bot never saw the successor")
    texts = a.read("ann", new)
    if answers[0][0] == 201 and isinstance(texts, list) and "Decision: roll back" in texts:
        return None
    last = [text[:20] for text in texts[-2:]] if isinstance(texts, list) else texts
    return f"the call and its repeat got {answers}, and the successor ends with {last}"


main(story)
