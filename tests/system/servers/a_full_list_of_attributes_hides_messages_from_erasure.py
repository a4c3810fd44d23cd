"""No message can be erased from a conversation that has 64 attributes, and nobody is told so.

The raise to level 2 needs a 65th. The owner gets 404, as if she took no part, and the operator's
`erase-messages --person` takes that for "nothing left" and exits 0. The control has 63."""


from erasing import SECRET, erase
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    pasted = alpha.post("ann", pad, SECRET)["message"]
    fields = {f"field{i}": "x" for i in range(63 if CONTROL else 64)}
    setting = "ann", "PATCH", f"/conversations/{pad}", {"attributes": fields}
    if not CONTROL and alpha.ask(*setting)[0] in (400, 413, 422):
        return None  # A clear refusal is right too.
    alpha.save(*setting)

    answer = erase(alpha, "ann", pad, pasted)
    code, said = alpha.serving().cli("erase-messages", "--person", "ann", "--yes", check=False)
    texts = alpha.read("ann", pad)
    if SECRET in str(texts) and (answer[0] == 404 or code == 0):
        return f"Ann gets {answer}, the command exits {code} with {said!r}, and she reads {texts}"
    return None


main(story)
