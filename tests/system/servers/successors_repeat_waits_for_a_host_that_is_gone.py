"""The repeat of a saved successor gets no answer once its caller has left and the host is away.

Ann continues a conversation of beta's on her own domain, and leaves the origin. Beta goes away.
Her program repeats the call under its key, and must get the first answer, which is all on alpha.
In the control beta stays up.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = beta.create("bob", "pad", "ann@alpha.test")
    alpha.post("ann", pad, "second")
    path = f"/conversations/{pad}"
    first = alpha.ask("ann", "POST", f"{path}/successor", {"participants": []}, "key")
    need(first[0] == 201, f"it was not continued: {first}")
    alpha.save("ann", "DELETE", f"{path}/participants/ann@alpha.test")
    if not CONTROL:
        beta.stop()
    again = alpha.ask("ann", "POST", f"{path}/successor", {"participants": []}, "key")
    return None if again == first else f"after a minute of tries, the repeat gets {again}"


main(story)
