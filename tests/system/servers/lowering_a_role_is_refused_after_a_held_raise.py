"""At the limit on invitations, a role that a held write raised cannot be lowered.

Dan is a reader, and a stranger to Bob, an owner. Bob has invited him 19 times today. While the
host is down Bob makes him an owner by mistake, and at once a reader again.

--control: the host is up.
"""

from rig import CONTROL, Rig, call, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("dan")
    bob = {"name": "bob", "password": "correct horse"}
    need(beta.nodes[0].admin("POST", "/accounts", [bob])[0] == 204, "Bob was not added")
    beta.tokens["bob"] = call(beta.nodes[0].port, "POST", "/v1/sign-in", body=bob)[1]["token"]
    for n in range(19):
        beta.create("bob", f"other{n}", "dan@alpha.test")
    path = "/conversations/" + alpha.create("ann", "plan")
    dan = path + "/participants/dan@alpha.test"
    alpha.save("ann", "PUT", dan, {"role": "reader"})
    alpha.save("ann", "PUT", path + "/participants/bob@beta.test", {"role": "owner"})
    beta.save("bob", "GET", path)

    def send(wait: int) -> list[tuple[int, object]]:
        return [beta.ask("bob", "PUT", f"{dan}?wait={wait}", {"role": role}, role)
                for role in ("owner", "reader")]

    if not CONTROL:
        alpha.stop()
        print(send(0))
        alpha.start()
    until("all are answered", lambda: 202 not in [code for code, _ in send(5)])
    roles = alpha.ask("ann", "GET", path)[1]["participants"]
    return None if send(0)[1][0] == 200 else f"the lowering got {send(0)[1]}, and leaves {roles}"


main(story)
