"""An override during an upgrade spoils the way back to the last release, or the way forward again.

Each release gives one `proceed-without`, and the other then runs all three nodes. The excused node
returns only then, with the disk that it had. No post may be lost, and the peer must follow.
"""

import signal

from rig import LAST_RELEASE, LATTICE, Rig, lattice, main, release, until, within
from upgrades import finish, install, old_federation, start

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    alpha.add("alice")
    beta.add("bob")
    pads = [alpha.create("alice", "pad", "bob@beta.test"),
            beta.create("bob", "pad", "alice@alpha.test")]
    first, second, third = alpha.nodes
    posts = ["first"]

    def post() -> None:
        for domain, user in (alpha, "alice"), (beta, "bob"):
            posts.append(f"post {len(posts)}")
            for pad in pads:
                domain.post(user, pad, posts[-1])

    def shown() -> list[object]:
        return [domain.read(user, pad, node) for domain, user in [(alpha, "alice"), (beta, "bob")]
                for node in domain.nodes for pad in pads]

    for node in alpha.nodes:
        install(node, LATTICE)
    for other in OLD, LATTICE:
        post()
        third.stop(signal.SIGKILL)
        post()
        second.lose_power()
        second.start()
        until("it waits", lambda: second.status().get("state") == "waiting to hear from node 2")
        first.cli("proceed-without", 2, "--yes")
        post()
        for node in first, second:
            node.stop()
            node.launcher = other
            node.start()
        start(third, other)
        post()
        if not within(60, lambda: shown() == [posts] * 8):
            return f"saved {posts}, but the nodes show {shown()}"

    finish(first)
    first.cli("split", "--hosted", 1, "--yes")
    post()
    beta.nodes[0].cli("export", pads[0], rig.folder / "export")
    for launcher in OLD, LATTICE:
        lattice("verify", rig.folder / "export", "--keys", beta.keys, launcher=launcher)
    return None if within(60, lambda: shown() == [posts] * 8) else f"after a split: {shown()}"


main(story)
