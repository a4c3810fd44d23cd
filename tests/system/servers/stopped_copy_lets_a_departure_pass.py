"""In a stopped copy, a departure or typing passes what its author wrote before.

A conversation is stopped at Beta, which has removed Gamma's root. Its host is restored from a new
backup, and waits for Gamma. Bob posts eight times and then leaves, each after the last was answered
as `held`. The host's operator ends the recovery. All posts should be saved.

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
    for text in sent:
        answer = beta.ask("bob", "POST", f"{path}/messages?wait=0", {"text": text}, "key" + text)
        need(answer[0] == 202, str(answer))
    answer = beta.ask("bob", "DELETE", f"{path}/participants/bob@beta.test?wait=0", None, "out")
    need(answer[0] == 202, str(answer))
    time.sleep(40)
    need(host.admin("POST", "/end-recovery")[0] == 204, "the recovery was not ended")

    def saved() -> list[str]:
        texts = alpha.read("ann", pad)
        return texts[3:] if isinstance(texts, list) else []

    within(40, lambda: len(saved()) == len(sent), 1)
    print(beta.save("bob", "GET", "/refused"))
    return None if saved() == sent else f"the host has {saved()}"


main(story)
