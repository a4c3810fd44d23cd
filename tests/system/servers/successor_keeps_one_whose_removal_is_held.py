"""A successor takes someone along whose removal the server holds, behind another held change.

The host is down. Bob, an owner, makes Dan, another owner, an editor. Cat, an editor, then removes
Dan, and starts a successor. The host later saves both changes.

--control: Dan is an editor from the start.
"""

from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    for name in ("bob", "cat", "dan"):
        beta.add(name)
    conversation = alpha.create("ann", "plan", "cat@beta.test", "dan@beta.test")
    path = "/conversations/" + conversation
    for name in ["bob"] if CONTROL else ["bob", "dan"]:
        version = alpha.save(
            "ann", "PUT", f"{path}/participants/{name}@beta.test", {"role": "owner"})["version"]
    beta.save("bob", "GET", f"{path}?version={version}")
    alpha.stop()

    def send(wait: int) -> list[int]:
        dan = f"{path}/participants/dan@beta.test?wait={wait}"
        return [beta.ask("bob", "PUT", dan, {"role": "editor"}, "down")[0],
                beta.ask("cat", "DELETE", dan, None, "out")[0]]

    need(send(0) == [202, 202], "the writes were not held")
    successor = beta.save("cat", "POST", path + "/successor", {})["conversation"]
    beta.post("cat", successor, "SECRET")
    alpha.start()
    until("both are saved", lambda: send(5) == [200, 200])
    read = beta.read("dan", successor)
    return None if read == 404 else f"Dan, who is removed from the origin, reads {read}"


main(story)
