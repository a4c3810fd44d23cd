"""The operator's steps that the cases about an upgrade from the last release share."""

import signal

from rig import Domain, Node, Rig, each, need, release, within

OLD = release("0.3.0")


def old_federation(rig: Rig, old: str = OLD) -> tuple[Domain, Domain]:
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
