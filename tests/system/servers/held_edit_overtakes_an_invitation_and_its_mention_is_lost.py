"""An edit that mentions someone overtakes their held invitation, so they are never told of it.

While the host is away, Bob's bot posts, adds Cat, and then writes a mention of her into the first
message. Each call is answered as held before the next. In the control the host is there.
"""

from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    path = "/conversations/" + alpha.create("ann", "pad", "bob@beta.test")
    read = beta.save("bob", "GET", path)
    mention = {"text": "@cat", "attributes": {"mention": "cat@alpha.test"}}
    writes = [("POST", "/messages", {"text": "Paging the next on call"}),
              ("PUT", "/participants/cat@alpha.test", {"role": "editor"}),
              ("PATCH", f"/messages/{read['messages'][0]['id']}",
               {"version": read["version"], "spans": [{"text": "On call: "}, mention]})]
    if not CONTROL:
        rig.relay.stop()
    for n, (method, tail, body) in enumerate(writes):
        code, said = beta.ask("bob", method, f"{path}{tail}?wait={10 * CONTROL}", body, f"k{n}")
        need(code in (200, 201, 202), f"{tail}: {code} {said}")
    if not CONTROL:
        rig.relay.start()
    until("nothing is held", lambda: not beta.save("bob", "GET", "/held")["held"])
    versions = [beta.ask("bob", method, path + tail, body, f"k{n}")[1]["version"]
                for n, (method, tail, body) in enumerate(writes)]
    print("The post, the invitation and the edit are versions", versions)
    if "mention" not in alpha.save("cat", "GET", path + "/attention"):
        return f"Cat has no mention: she was added at {versions[1]}, and named at {versions[2]}"
    return None


main(story)
