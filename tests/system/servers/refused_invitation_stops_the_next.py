"""A held invitation that the host refuses makes the author's next one fail too.

Beta is away while Ann lowers Bob from owner to editor. Bob invites Dan as an owner, and then, on
second thoughts, as an editor. Both are held. The host refuses the first. An editor may invite an
editor, and "one that is refused does not stop the next", so Dan should be in.

--control: Bob makes only the second call.

Tags: known issue
"""

from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "dan"))
    beta.add("bob")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    alpha.save("ann", "PUT", path + "/participants/bob@beta.test", {"role": "owner"})
    beta.post("bob", pad, "hello")
    rig.relay.stop()
    alpha.save("ann", "PUT", path + "/participants/bob@beta.test", {"role": "editor"})

    def send(role: str, wait: int) -> tuple[int, object]:
        return beta.ask("bob", "PUT", f"{path}/participants/dan@alpha.test?wait={wait}",
                        {"role": role}, role)

    for role in ("editor",) if CONTROL else ("owner", "editor"):
        need(send(role, 0)[0] == 202, "it was not held")
    rig.relay.start()
    until("it is answered", lambda: send("editor", 5)[0] != 202)
    return f"Dan is not in. Bob got {send('editor', 0)}" if alpha.read("dan", pad) == 404 else None


main(story)
