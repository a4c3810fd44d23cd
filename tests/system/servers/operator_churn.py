"""Load on two domains while an operator works and nodes fail, and a check of what was answered.

It is a search, not a case: SEED and LOAD_SECONDS vary it. The control only writes.
"""

import base64
import os
import random
import signal
import threading
import time

from rig import CONTROL, Domain, Node, Rig, call, lattice, main, need, within


class Run:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.random = rig, random.Random(int(os.environ.get("SEED", "1")))
        self.users = {rig.domain("alpha.test", 3): "alice", rig.domain("beta.test", 3): "bob"}
        rig.federate()
        for domain, user in self.users.items():
            domain.add(user)
        alpha, beta = self.users
        self.pads = [alpha.create("alice", f"a{n}", "bob@beta.test") for n in range(3)]
        self.pads += [beta.create("bob", f"b{n}", "alice@alpha.test") for n in range(3)]
        self.saved: dict[str, tuple[str, int]] = {}
        self.wrong: list[str] = []
        self.done = threading.Event()

    def write(self, domain: Domain) -> None:
        while not self.done.wait(0.05):
            text, pad = os.urandom(6).hex(), random.choice(self.pads)
            for _ in range(600):
                code, answer = domain.api(
                    self.users[domain], "POST", f"/conversations/{pad}/messages?wait=2",
                    {"text": text}, text, random.choice(domain.nodes))
                if code == 201:
                    self.saved[text] = pad, answer["version"]
                if code not in (0, 202, 503):
                    if code != 201 and self.saved:
                        self.wrong.append(f"write: {code} {answer}")
                    break
                time.sleep(0.1)

    def audit(self) -> None:
        while not self.done.wait(0.5):
            domain, pad = random.choice(list(self.users)), random.choice(self.pads)
            node = random.choice(domain.nodes)
            code, heads = node.admin("POST", "/heads", [pad])
            got, data = node.admin("GET", f"/export?conversation={pad}")
            if code == 200 and got == 200 and heads[0]["version"]:
                file = self.rig.folder / "export"
                file.write_bytes(data)
                code, said = lattice("verify", file, "--keys", domain.keys, "--includes",
                                     base64.b64decode(heads[0]["hash"]).hex(), check=False)
                if code:
                    self.wrong.append(f"export from {domain.name}: {said}")

    def back_up(self) -> None:
        while not self.done.wait(0.05):
            random.choice(random.choice(list(self.users)).nodes).admin("GET", "/backup")

    def end_tokens(self, domain: Domain) -> None:
        while not self.done.wait(0.1):
            name = "u" + os.urandom(4).hex()
            token, node = f"{name}.{os.urandom(12).hex()}", random.choice(domain.nodes)
            if node.admin("POST", "/accounts", [{"name": name, "token": token}])[0] != 204:
                continue
            if call(random.choice(domain.nodes).port, "GET", "/v1/tokens", token)[0] == 401:
                self.wrong.append(f"{name}'s new token is refused")
            if random.choice(domain.nodes).admin("POST", f"/accounts/{name}/disable")[0] == 204:
                if any(call(n.port, "GET", "/v1/tokens", token)[0] == 200 for n in domain.nodes):
                    self.wrong.append(f"{name} is disabled and gets in")

    def act(self, domain: Domain, node: Node, what: str) -> None:
        other = next(each for each in self.users if each is not domain)
        if what in ("replace", "restart", "kill"):
            node.stop(signal.SIGTERM if what == "restart" else signal.SIGKILL)
            if what == "replace":
                within(20, lambda: node.cli("replace-node", check=False)[0] == 0)
            node.start()
        elif what == "pause" and node.child:
            node.child.send_signal(signal.SIGSTOP)
            time.sleep(self.random.uniform(0.5, 4))
            node.child.send_signal(signal.SIGCONT)
        elif what == "rotate":
            domain.tool("keys", "rotate", "--in-minutes", "0")
            time.sleep(7)
            domain.tool("keys", "revoke", "--unused")
            other.tool("trust", "import", domain.keys / "revoked.pem")
        elif what == "block":
            domain.tool("trust", "block", other.name)
            time.sleep(6)
            domain.tool("trust", "unblock", other.name)
        elif what == "step-down":
            for each in domain.nodes:
                each.admin("POST", "/step-down")
        time.sleep(1)
        if not within(60, domain.serves):
            self.wrong.append(f"after {what}: {[n.status().get('state') for n in domain.nodes]}")


def story(rig: Rig) -> str | None:
    run = Run(rig)
    for domain, user in run.users.items():
        need(within(30, lambda: all(domain.texts(user, pad) == ["first"] for pad in run.pads)),
             "invitations did not arrive")
    jobs = [threading.Thread(target=job, args=(domain,), daemon=True) for domain in run.users
            for job in (run.write, run.write, run.write, run.end_tokens)]
    jobs += [threading.Thread(target=job, daemon=True) for job in (run.audit, run.back_up)]
    for thread in jobs:
        thread.start()
    end, acts = time.monotonic() + float(os.environ.get("LOAD_SECONDS", "150")), 0
    kinds = ["replace", "restart", "kill", "pause", "rotate", "block", "step-down"]
    while time.monotonic() < end and not run.wrong:
        domain, acts = run.random.choice(list(run.users)), acts + 1
        run.act(domain, run.random.choice(domain.nodes),
                "nothing" if CONTROL else run.random.choice(kinds))
    run.done.set()
    for thread in jobs:
        thread.join()
    time.sleep(4)
    if len(set(run.saved.values())) < len(run.saved):
        run.wrong.append("two posts share a version")
    for pad in run.pads:
        seen = [domain.texts(user, pad, node)
                for domain, user in run.users.items() for node in domain.nodes]
        posts = ["first"] + [text for text, (where, _) in run.saved.items() if where == pad]
        if isinstance(seen[0], int) or sorted(seen[0]) != sorted(posts) or seen.count(seen[0]) < 6:
            run.wrong.append(f"{pad}: the copies differ, or are not what was saved")
    print(f"{len(run.saved)} saved, through {acts} acts")
    return "; ".join(run.wrong[:5]) or None


if __name__ == "__main__":
    main(story)
