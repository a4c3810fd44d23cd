"""Held posts of a stopped copy are saved out of order if a connection begins after their first try.

A conversation is stopped at Beta, which has removed Gamma's root. Its host is restored from a
new backup, and waits for Gamma. Bob posts 0, 1 ... 7, each after the last was answered as `held`.
Every other one has 8 KB. The host's link is down while its operator ends the recovery.
The posts should be saved in order.

--control: the copy is not stopped.
"""

import time

from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    gamma.add("gus")
    pad = alpha.create("ann", "pad", "bob@beta.test", "gus@gamma.test")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, "hello")
    if not CONTROL:
        beta.tool("trust", "remove", gamma.name)
        time.sleep(8)
    gamma.post("gus", pad, "hello")
    until("it is stopped",
          lambda: CONTROL or beta.save("bob", "GET", path)["copy"]["state"] == "stopped")
    gamma.stop()
    host = alpha.nodes[0]
    host.cli("backup", rig.folder / "backup")
    alpha.stop()
    host.cli("restore", rig.folder / "backup", "--keep-tokens")
    alpha.start()
    sent = [str(n) for n in range(8)]
    for n, text in enumerate(sent):
        body = {"text": text + "." * (0 if n % 2 else 8000)}
        answer = beta.ask("bob", "POST", f"{path}/messages?wait=0", body, "key" + text)
        need(answer[0] == 202, str(answer))
    time.sleep(30)
    rig.relay.stop()
    need(host.admin("POST", "/end-recovery")[0] == 204, "the recovery was not ended")
    alpha.stop()
    alpha.start()
    rig.relay.start()

    def saved() -> list[str]:
        texts = alpha.read("ann", pad)
        return [text[0] for text in texts[3:]] if isinstance(texts, list) else []

    within(90, lambda: len(saved()) == len(sent), 1)
    return None if saved() == sent else f"the host has {saved()}"


main(story)
