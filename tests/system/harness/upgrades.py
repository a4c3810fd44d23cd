"""The operator's steps that the cases about an upgrade from an earlier release share."""

import signal
import time
from pathlib import Path

import shards
from rig import CONTROL, LATTICE, Domain, Node, Rig, each, need, release, within

OLD = release("0.3.0")


def old_federation(rig: Rig, old: str) -> tuple[Domain, Domain]:
    """Alpha has three nodes and beta one. All run an earlier release, and so does the relay."""
    alpha, beta = rig.domain("alpha.test", 3, old), rig.domain("beta.test", 1, old)
    rig.relay.launcher = old
    rig.federate()
    return alpha, beta


def start(node: Node, launcher: str) -> None:
    """Waits as the guide says, with that release's own command."""
    node.launcher = launcher
    node.start()
    node.cli("status", "--wait", "100")


def install(node: Node, launcher: str, how: signal.Signals = signal.SIGTERM) -> None:
    node.stop(how)
    start(node, launcher)


def restore(domain: Domain, file: object, launchers: list[str]) -> str:
    """Each node is restored, and then run, by its own launcher. Returns what the commands said."""
    said: list[str] = []
    domain.stop()
    for node, launcher in zip(domain.nodes, launchers):
        node.launcher = launcher
    each(lambda node: said.append(node.cli("restore", file, "--keep-tokens")[1]), domain.nodes)
    domain.start()
    return "\n".join(said)


def refusal(node: Node, launcher: str) -> str:
    """Starts a stopped node with a release that must not serve, and returns its last words."""
    before = len(node.log())
    node.launcher = launcher
    node.start()
    need(within(90, lambda: not node.running()), f"it runs on, and logs: {node.log()[before:]}")
    return node.log()[before:]


def finish(node: Node, check: bool = True) -> tuple[int, str]:
    return node.cli("finish-upgrade", check=check)


def upgrade(domain: Domain) -> None:
    """All nodes together, since only the last release may run beside this one."""
    domain.stop()
    for node in domain.nodes:
        node.launcher = LATTICE
    domain.start()
    finish(domain.nodes[0])


def upgraded_after_a_backup(rig: Rig) -> tuple[Domain, str, Path]:
    """A domain of three, Ann's conversation, and the backup with which it can go back."""
    domain = rig.domain("alpha.test", 3, OLD)
    rig.federate()
    domain.add("ann")
    pad = domain.create("ann", "pad")
    domain.nodes[0].cli("backup", backup := rig.folder / "backup")
    upgrade(domain)
    return domain, pad, backup


def with_left_behind_folders(rig: Rig) -> tuple[Domain, str]:
    """It was split, except in the control, went back, was upgraded again, and gained a node."""
    domain, pad, backup = upgraded_after_a_backup(rig)
    time.sleep(5)
    if not CONTROL:
        shards.split(domain, 0)
    restore(domain, backup, [OLD] * 3)
    upgrade(domain)
    time.sleep(5)
    shards.add_node(rig, domain, 3)
    need(within(90, domain.serves), "node 3 does not serve")
    return domain, pad
