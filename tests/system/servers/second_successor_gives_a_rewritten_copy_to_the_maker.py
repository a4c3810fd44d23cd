"""Erasing the maker's messages wipes another's, if he rewrote it between two successors.

Ann twice erases the conversation and keeps its text. In between, Bob rewrites his own copied
message, which the host still counts as his. The second copy is made from the marks in the present
text, which went with the old words, so it is Ann's. Erasing her messages takes the only copy of
Bob's work. In the control he changes a word in the middle.
"""

from rig import CONTROL, Rig, each, main, need

DESIGN = "Bob's new design" if CONTROL else "The final plan, all by Bob."


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    message = alpha.post("bob", pad, "Bob's old design")["message"]

    def keep_text(origin: str, name: str) -> tuple[str, int]:
        heir = alpha.save("ann", "POST", f"/conversations/{origin}/successor", {"name": name})
        erased = alpha.ask("ann", "POST", f"/conversations/{origin}/erasure",
                           {"confirm": origin, "successor": heir["conversation"]})
        need(erased[0] == 200, f"the erasure: {erased}")
        return heir["conversation"], heir["version"]

    second, version = keep_text(pad, "second")
    path = f"/conversations/{second}"
    edits = [{"position": 6, "delete": 3, "insert": "new"}]
    alpha.save("bob", "PATCH", f"{path}/messages/{message}",
               {"version": version, "edits": edits} if CONTROL
               else {"version": version, "text": DESIGN})
    his = alpha.ask("ann", "GET", f"{path}/erasure/messages?author=bob@alpha.test")
    need(his[1]["erasable"] == 1, f"it is not Bob's: {his}")
    third, _ = keep_text(second, "third")

    said = alpha.serving().cli("erase-messages", "--person", "ann", "--yes", check=False)
    texts = alpha.read("bob", third)
    if isinstance(texts, int) or DESIGN not in texts:
        return f"the command said {said}, and Bob now reads {texts}"
    return None


main(story)
