"""Just after an upgrade is finished, the last release is started by mistake, on each kind of disk.

The domain must save all the while, the node must not serve, and once it is upgraded again it must
hold every post. Its disk is the one of the moment of a kill, one from before the finish, and none.

Tags: quick, long
"""

import shutil
import signal
from collections.abc import Callable

from rig import LAST_RELEASE, LATTICE, NEWEST_FORMAT, Node, Rig, each, main, need, release, until
from upgrades import finish, install, old_federation, start

OLD = release(LAST_RELEASE)


def serves_before_it_stops(nodes: list[Node], meanwhile: Callable[[], None]) -> bool:
    """Waits until one of them serves or stops."""
    served = False

    def is_decided() -> bool:
        nonlocal served
        meanwhile()
        served = any(node.ready() for node in nodes)
        return served or not all(node.running() for node in nodes)

    until("the last release stops", is_decided)
    return served


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    alpha.add("alice")
    beta.add("bob")
    pad, posts = alpha.create("alice", "pad", "bob@beta.test"), ["first"]
    for node in alpha.nodes:
        install(node, LATTICE)
    good = alpha.leader()
    node = next(node for node in alpha.nodes if node is not good)
    node.stop()
    shutil.copytree(node.data, rig.folder / "earlier")
    start(node, LATTICE)
    finish(node)

    def post() -> None:
        posts.append(f"post {len(posts)}")
        alpha.post("alice", pad, posts[-1], good)

    for disk in ("its own", "an earlier", "an empty"):
        node.stop(signal.SIGKILL)
        if disk != "its own":
            shutil.rmtree(node.data)
        if disk == "an earlier":
            shutil.copytree(rig.folder / "earlier", node.data)
        logged, node.launcher = len(node.log()), OLD
        node.start()
        if serves_before_it_stops([node], post):
            return f"on {disk} disk, the last release serves"
        said = node.log()[logged:]
        need(NEWEST_FORMAT in said, f"on {disk} disk, its log does not name the cause: {said}")
        install(node, LATTICE)
        if (texts := alpha.read("alice", pad, node)) != posts:
            return f"after {disk} disk, the node has {texts}"

    alpha.stop(signal.SIGKILL)
    for node in alpha.nodes:
        node.launcher = OLD
    each(lambda node: node.start(), alpha.nodes)
    if serves_before_it_stops(alpha.nodes, lambda: None):
        return "all three went back, and serve"
    alpha.stop()
    for node in alpha.nodes:
        node.launcher = LATTICE
    alpha.start()
    texts = alpha.read("alice", pad)
    return None if texts == posts else f"after all three had gone back, the domain has {texts}"


main(story)
