"""A successor that is made while a restore waits for a peer takes in someone who was removed.

After the backup Ann removes Eve, and demotes Dan to a reader. The domain is restored with its old
data in place, while a partner is down, so the conversation takes no edits. Ann continues it in a
successor, as successors.md advises, and writes there. Eve must not read that, nor Dan write. In the
control the partner returns before Ann does so.
"""

from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ["ann", "dan", "eve"])
    plans = alpha.create("ann", "plans", "dan@alpha.test", "eve@alpha.test")
    path, backup = f"/conversations/{plans}", rig.folder / "nightly"
    alpha.nodes[0].cli("backup", backup)
    alpha.save("ann", "DELETE", f"{path}/participants/eve@alpha.test")
    alpha.save("ann", "PUT", f"{path}/participants/dan@alpha.test", {"role": "reader"})
    each(lambda domain: domain.stop(), rig.domains)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), alpha.nodes)
    alpha.start()

    def recover() -> None:
        beta.start()
        until("Eve is removed again", lambda: alpha.texts("eve", plans) == 404)

    if CONTROL:
        recover()
    code, answer = alpha.ask("ann", "POST", f"{path}/successor", {})
    if not CONTROL:
        recover()
    if code == 503:
        code, answer = alpha.ask("ann", "POST", f"{path}/successor", {})
    need(code == 201, f"no successor: {code} {answer}")
    successor = answer["conversation"]
    alpha.post("ann", successor, "not for Eve")
    read = alpha.read("eve", successor)
    wrote = alpha.ask("dan", "POST", f"/conversations/{successor}/messages", {"text": "x"}, "k")[0]
    if (read, wrote) == (404, 403):
        return None
    doubts = alpha.serving().admin("GET", "/doubts")[1]
    return f"after the recovery Eve reads {read}, Dan's post gets {wrote}, and doubts are {doubts}"


main(story)
