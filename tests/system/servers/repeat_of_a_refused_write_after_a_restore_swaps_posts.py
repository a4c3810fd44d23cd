"""A post passes earlier ones, if a write that the host refused long ago stands between them.

Bob's invitation of nobody is refused. His server is restored from an earlier backup while the host
is away. He posts eight times, repeats the invitation under its key, and posts once more.

--control: he does not repeat it.

Tags: known issue
"""

from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, "hello")
    node = beta.nodes[0]
    node.cli("backup", rig.folder / "backup")
    invitation = "bob", "PUT", f"{path}/participants/nobody@alpha.test", {"role": "editor"}, "key"
    need("unknown_account" in str(beta.ask(*invitation)), "it was not refused")
    rig.relay.stop()
    beta.stop()
    node.cli("restore", rig.folder / "backup", "--keep-tokens")
    beta.start()
    beta.save("bob", "GET", path)
    sent = [str(n) for n in range(9)]
    for text in sent:
        if text == sent[-1] and not CONTROL:
            print(beta.api(*invitation))
        answer = beta.api("bob", "POST", f"{path}/messages?wait=0", {"text": text})
        need(answer[0] == 202, str(answer))
    rig.relay.start()
    until("nothing is held", lambda: not beta.save("bob", "GET", "/held")["held"])
    messages = alpha.save("ann", "GET", f"/conversations/{pad}")["messages"]
    saved = [message["text"] for message in messages[2:]]
    return None if saved == sent else f"the host has {saved}"


main(story)
