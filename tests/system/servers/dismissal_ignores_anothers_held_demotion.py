"""An owner's dismissal makes someone owner whom his server knows to have just been demoted.

Bob is the only owner, and has not written. While the host is down Cat, an editor of his domain,
makes Dan a reader. Once that is answered as held, Bob leaves.

--control: the host is up, so each is saved before the next.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("dan")
    beta.add("bob")
    beta.add("cat")
    path = "/conversations/" + alpha.create("dan", "plan", "cat@beta.test")
    people = path + "/participants/"
    for address, role in ("bob@beta.test", "owner"), ("dan@alpha.test", "editor"):
        version = alpha.save("dan", "PUT", people + address, {"role": role})["version"]
    beta.save("bob", "GET", f"{path}?version={version}")
    if not CONTROL:
        alpha.stop()
    writes = [("cat", "PUT", "dan@alpha.test", {"role": "reader"}),
              ("bob", "DELETE", "bob@beta.test", None)]

    def send(wait: int) -> list[tuple[int, object]]:
        return [beta.ask(user, method, f"{people}{address}?wait={wait}", body, address)
                for user, method, address, body in writes]

    need([code for code, _ in send(10 if CONTROL else 0)] == [200 if CONTROL else 202] * 2,
         "the writes were not taken")
    if not CONTROL:
        alpha.start()
    answers = send(10)
    roles = {it["address"][:3]: it["role"] for it in beta.save("cat", "GET", path)["participants"]}
    return None if roles == {"cat": "owner", "dan": "reader"} else f"{roles} after {answers}"


main(story)
