"""The story of what an earlier release stored, which one case tells for each release.

Two domains of that release get the typing of `checker.churn`, and a program's writes. One takes a
backup and exports. Everything must then read the same and verify after the upgrade, after packing
and after a split, both on the old data folders and on the restored backup.
"""

import asyncio
import re
import shutil
import signal
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

from access import back_up, give, remove, restore, set_password, signs_in
from checker.churn.domain import Domain as Reached
from checker.churn.recorder import record_typing
from checker.churn.timeline import Timeline
from rig import (LATTICE, Domain, Node, Rig, call, each, lattice, need, release, steadily, until,
                 within)


def fill(rig: Rig, alpha: Domain, beta: Domain) -> list[str]:
    timeline = Timeline("typing")
    threading.Timer(10, timeline.end).start()
    reached = [Reached(domain.nodes[0].config) for domain in rig.domains]
    asyncio.run(record_typing(reached, rig.folder / "typing", timeline, 1))

    each(alpha.add, ("ann", "cat", "dan"))
    beta.add("ann")
    set_password(alpha, "dan", "the old password")
    pads = [host.create("ann", f"pad{number}", f"ann@{guest.name}", "cat@alpha.test")
            for host, guest in [(alpha, beta), (beta, alpha)] for number in range(3)]
    for pad in pads:
        path = f"/conversations/{pad}"
        spans = [{"text": "Grüße 🔥 "}, {"text": "שלום", "attributes": {"code": "1"}}]
        rich = beta.save("ann", "POST", f"{path}/messages", {"spans": spans})
        alpha.save("cat", "POST", f"{path}/messages", {"parent": rich["message"], "text": "reply"})
        alpha.save("ann", "PUT", f"{path}/read", {"version": rich["version"]})
        alpha.save("cat", "PATCH", f"{path}/messages/{rich['message']}", {
            "version": rich["version"], "edits": [{"position": 1, "delete": 2, "insert": "oo"}]})
        gone = beta.post("ann", pad, "long and deleted " * 5000)
        beta.save("ann", "DELETE", f"{path}/messages/{gone['message']}?version={gone['version']}")
        if pad == pads[1]:
            alpha.tool("keys", "rotate", "--in-minutes", "0")
    give(alpha, "ann", pads[0], "cat", "reader")
    remove(alpha, "ann", pads[1], "cat")
    until("both hold everything", lambda: heads(alpha.serving()) == heads(beta.serving()))
    return pads


def admin(node: Node, method: str, path: str, body: object = None) -> Any:
    code, answer = steadily(lambda: node.admin(method, path, body))
    need(code == 200, f"{path} answers {code} {answer}")
    return answer


def heads(node: Node) -> dict[str, int]:
    return {head["conversation"]: head["version"] for head in admin(node, "GET", "/heads")}


def contents(domain: Domain, node: Node, pads: list[str]) -> dict[str, object]:
    def listed(user: str, query: str, after: str = "") -> list[Any]:
        page = domain.save(user, "GET", f"/conversations?limit=20{query}{after}", node=node)
        rest = listed(user, query, f"&after={quote(page['next'])}") if "next" in page else []
        return [*page["conversations"], *rest]

    found: dict[str, object] = {one: admin(node, "POST", "/inspect", [one]) for one in heads(node)}
    for user in domain.tokens.keys() - {"dan"}:
        inbox = listed(user, "")
        found[f"{user}'s inbox"] = sorted((entry["id"], entry["readVersion"]) for entry in inbox)
        hits = listed(user, "&q=reply")
        found[f"{user}'s search"] = sorted(entry["id"] for entry in hits)
        for pad in pads:
            if any(entry["id"] == pad for entry in inbox):
                found[f"{user}'s {pad}"] = domain.read(user, pad, node)
            else:  # The refusal is 404, but 503 while the domain recovers.
                found[f"{user} reads {pad}"] = isinstance(domain.texts(user, pad, node), list)
    return found


def exports(node: Node) -> set[bytes]:
    return {admin(node, "GET", f"/export?conversation={quote(one)}") for one in heads(node)}


def has_packed(node: Node) -> bool:
    page = steadily(lambda: call(node.port, "GET", "/metrics", node.secret))[1]
    packed = re.findall(rb"(?m)^lattice_packed_versions_total\S* (\S+)", page)
    return sum(map(float, packed)) >= sum(heads(node).values()) / 2


def steps(rig: Rig, alpha: Domain, backup: Path) -> Iterator[str]:
    """Names each step after it. The nodes restart before most, so they read from their disks."""
    def restart(domain: Domain, how: signal.Signals = signal.SIGTERM) -> None:
        domain.stop(how)
        for node in domain.nodes:
            node.launcher = LATTICE
        domain.start()

    def pack_and_split(what: str, domains: list[Domain]) -> Iterator[str]:
        nodes = [node for domain in domains for node in domain.nodes]
        # A node that is asked all the time is busy, and a busy one does not pack.
        need(within(180, lambda: all(map(has_packed, nodes)), 15), "little was packed")
        each(restart, domains)
        yield f"packing {what}"
        alpha.nodes[0].cli("split", "--hosted", 2, "--followed", 2, "--yes")
        restart(alpha)
        yield f"splitting {what}"

    each(lambda domain: restart(domain, signal.SIGKILL), rig.domains)
    yield "the upgrade"
    each(lambda domain: domain.nodes[0].cli("finish-upgrade"), rig.domains)
    yield from pack_and_split("the old folders", rig.domains)
    alpha.stop()
    each(lambda node: shutil.rmtree(node.data), alpha.nodes)
    rig.relay.stop()  # Or the peer would make good whatever the restore had lost.
    restore(alpha, backup)
    yield "the restore"
    rig.relay.start()
    yield from pack_and_split("the backup", [alpha])


def story(rig: Rig, version: str) -> str | None:
    old = release(version)
    alpha, beta = rig.domain("alpha.test", 3, old), rig.domain("beta.test", 1, old)
    rig.federate()
    pads = fill(rig, alpha, beta)
    before = {domain: contents(domain, domain.serving(), pads) for domain in rig.domains}
    made, backup = exports(alpha.serving()), back_up(alpha)
    print(f"{version} has stored {sum(heads(alpha.serving()).values())} versions")
    for step in steps(rig, alpha, backup):
        print(step)
        for domain, wanted in before.items():
            for node in domain.nodes:
                if (now := contents(domain, node, pads)) != wanted:
                    unlike = [key for key in now | wanted if now.get(key) != wanted.get(key)]
                    return f"after {step}, port {node.port} differs in {unlike}"
        if not signs_in(alpha, "dan", "the old password"):
            return f"after {step}, a password is lost"
        if step.startswith("splitting"):
            made |= exports(alpha.serving())
    for pad in pads:
        for domain in rig.domains:
            domain.post("ann", pad, "at last")
    for export in made:
        (rig.folder / "export").write_bytes(export)
        code, said = lattice("verify", rig.folder / "export", "--keys", beta.keys, check=False)
        if code:
            return f"an export does not verify: {said}"
    return None
