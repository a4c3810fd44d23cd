"""Invitations that follow their author's held removals are not counted.

Dan, a stranger to Bob, is an editor. While the host is down Bob removes him and invites him as a
reader, 30 times over. Only 20 invitations may be saved.

--control: the host is up, so each write is saved before the next.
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
    path = "/conversations/" + alpha.create("ann", "plan", "bob@beta.test", "dan@alpha.test")
    beta.save("bob", "GET", path)

    def send(wait: int) -> list[int]:
        dan, codes = f"{path}/participants/dan@alpha.test?wait={wait}", []
        for i in range(30):
            beta.ask("bob", "DELETE", dan, None, f"out{i}")
            codes.append(beta.ask("bob", "PUT", dan, {"role": "reader"}, f"in{i}")[0])
        return codes

    if not CONTROL:
        alpha.stop()
        send(0)
        alpha.start()
    until("all are answered", lambda: 202 not in send(5))
    saved = send(0).count(200)
    return f"{saved} invitations of one stranger were saved" if saved > 20 else None


main(story)
