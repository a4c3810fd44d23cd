"""A token for one conversation gets 503 for ever when it makes its account an owner there.

The conversation is another domain's, and orphaned, so an editor may `PUT` themselves as owner.
Release 0.4.0 saved that.

--control: the token has no limit.
"""

from rig import CONTROL, Rig, call, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}/participants"
    beta.post("bob", pad, "hello")
    alpha.nodes[0].cli("accounts", "disable", "ann")
    until("it is orphaned", lambda: beta.save("bob", "GET", path)["orphaned"])
    wanted = {"label": "bot"} | ({} if CONTROL else {"conversation": pad})
    token = beta.save("bob", "POST", "/tokens", wanted)["token"]
    for _ in range(5):
        answer = call(beta.nodes[0].port, "PUT", f"/v1{path}/bob@beta.test", token,
                      {"role": "owner"}, "takeover")
        if answer[0] == 200:
            return None
    return f"five tries got {answer}"


main(story)
