"""Steps that the cases about access across a restore share."""

import shutil
import signal
from pathlib import Path

from rig import Domain, Rig, call, each, need, steadily


def address(domain: Domain, name: str) -> str:
    return name if "@" in name else f"{name}@{domain.name}"


def give(domain: Domain, user: str, conversation: str, whom: str, role: str) -> None:
    path = f"/conversations/{conversation}/participants/{address(domain, whom)}"
    domain.save(user, "PUT", path, {"role": role})


def remove(domain: Domain, user: str, conversation: str, whom: str) -> None:
    path = f"/conversations/{conversation}/participants/{address(domain, whom)}"
    domain.save(user, "DELETE", path)


def roles(domain: Domain, user: str, conversation: str) -> dict[str, str]:
    """By name, without the domain."""
    code, body = domain.ask(user, "GET", f"/conversations/{conversation}/participants")
    need(code == 200, f"{user} cannot list {conversation}: {code} {body}")
    return {one["address"].split("@")[0]: one["role"] for one in body["participants"]}


def reads_new_text(domain: Domain, writer: str, conversation: str, reader: str) -> bool:
    domain.post(writer, conversation, "news")
    texts = domain.read(reader, conversation)
    return isinstance(texts, list) and "news" in texts


def set_password(domain: Domain, name: str, password: str, *options: str) -> None:
    domain.serving().cli("accounts", "password", name, "--password-stdin", *options,
                         given=password.encode())


def signs_in(domain: Domain, name: str, password: str) -> bool:
    body = {"name": name, "password": password}
    code, answer = steadily(lambda: call(domain.serving().port, "POST", "/v1/sign-in", body=body))
    need(code in (200, 201, 401), f"a sign-in got {code} {answer}")
    return code != 401


def back_up(domain: Domain, name: str = "backup") -> Path:
    file = domain.folder / name
    domain.serving().cli("backup", file)
    return file


def restore(domain: Domain, file: Path, how: signal.Signals = signal.SIGTERM) -> None:
    domain.stop(how)
    each(lambda node: node.cli("restore", file, "--keep-tokens"), domain.nodes)
    domain.start()


def restore_on_new_disks(domain: Domain, file: Path) -> None:
    """No old data then gives back what came after the backup."""
    domain.stop()
    for node in domain.nodes:
        shutil.rmtree(node.data)
    restore(domain, file)


def lose_account(rig: Rig, names: list[str]) -> tuple[Domain, list[str]]:
    """Nia owns these conversations with Ann. A restore loses her account, which is added again."""
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    backup = back_up(alpha)
    alpha.add("nia")
    pads = [alpha.create("ann", name, "bob@beta.test", "cat@alpha.test") for name in names]
    for pad in pads:
        give(alpha, "ann", pad, "nia", "owner")
        beta.post("bob", pad, "before")
    restore(alpha, backup)
    for pad in pads:
        alpha.post("ann", pad, "after")
    alpha.add("nia")
    return alpha, pads
