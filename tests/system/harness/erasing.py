"""For the cases about erasing: where `find-text` finds a secret, and how each domain stands."""

import time
from pathlib import Path
from typing import Any

from rig import Domain, lattice, need, within

SECRET = "hunter2-Zq9xWvk"


def traces(domain: Domain, *places: Path) -> str:
    """Nothing, or the tool's list of what has the secret, and of what it could not read."""
    secret = domain.folder / "secret"
    secret.write_text(SECRET)
    code, said = lattice("find-text", "--text-file", secret, *places, check=False)
    return "" if code == 0 else said


def on_disks(domain: Domain, restart: bool = True) -> str:
    """A node that stops while it writes its index leaves half a segment, until it starts again."""
    for _ in range(3):
        domain.stop()
        found = traces(domain, *(node.data for node in domain.nodes))
        unsure = "in no whole segment" in found and not kinds(found)
        if restart or unsure:
            domain.start()
        if not unsure:
            break
        time.sleep(5)
    return found


def kinds(found: str) -> set[str]:
    """The tables, and `log` and `index`, in such a list."""
    return {line.split("\t")[2] for line in found.splitlines() if line.startswith("found\t")}


def states(host: Domain, path: str = "/erasures/messages") -> dict[str, str]:
    """How each domain stands, by the first part of its name, with the host's first erasure."""
    code, body = host.serving().admin("GET", path)
    domains = body[0]["domains"] if code == 200 and body else {}
    return {name.removesuffix(".test"): state for name, state in domains.items()}


def reach(host: Domain, path: str = "/erasures/messages", **expected: str) -> bool:
    return within(300, lambda: expected.items() <= states(host, path).items(), 0.5)


def erase(domain: Domain, user: str, conversation: str, *messages: int) -> tuple[int, Any]:
    return domain.ask(user, "POST", f"/conversations/{conversation}/erasure/messages",
                      {"confirm": conversation, "messages": messages})


def all_say_erased(host: Domain, *others: Domain, seconds: float = 90) -> bool:
    """The operators order scrubs, so that none has to rest first."""
    def done() -> bool:
        now = states(host)
        for domain in host, *others:
            if now.get(domain.name.removesuffix(".test")) == "erasing":
                domain.serving().admin("POST", "/scrub")
        return set(now.values()) == {"erased"}
    return within(seconds, done, 3)


def state(domain: Domain, conversation: str, of_messages: bool = False) -> str:
    """How the domain itself stands with that erasure."""
    code, page = domain.serving().admin("GET", "/erasures" + "/messages" * of_messages)
    found = [one for one in page if one["conversation"] == conversation] if code == 200 else []
    return str(found[0]["domains"].get(domain.name, "")) if found else ""


def await_state(domain: Domain, conversation: str, *wanted: str, of_messages: bool = False) -> None:
    need(within(120, lambda: state(domain, conversation, of_messages) in wanted, 0.3),
         f"{conversation} is {state(domain, conversation, of_messages)!r}, and not {wanted}")


def verified(domain: Domain, conversation: str) -> str:
    """What `verify` says of its export."""
    export = domain.folder / "export"
    export.unlink(missing_ok=True)
    domain.serving().cli("export", conversation, export)
    return lattice("verify", export, "--keys", domain.keys, check=False)[1]


def move_old_data_away(domain: Domain) -> None:
    for node in domain.nodes:
        for folder in node.data.glob("set-aside-*"):
            folder.rename(domain.folder / f"{node.port}-{folder.name}")
