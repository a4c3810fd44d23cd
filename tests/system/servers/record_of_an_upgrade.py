"""A promise breaks while a domain is upgraded, goes back, is split and is stopped in order.

Alpha begins on the last release, and beta stays on it. Alpha and gamma come to share two relays,
of which the first loses frames. Alpha has enough clients for a stopping node to move them.

Tags: by name
"""

import signal
from collections.abc import Iterator
from functools import partial
from random import Random

import links
from checker.churn.recorder import record_churn, record_typing
from clerks import Clerks
from records import SEED, Record, await_all, metric, record_crowd, restart, roll_back, snapshot
from rig import LAST_RELEASE, Node, Rig, Server, main, release
from upgrades import finish

OLD = release(LAST_RELEASE)

CROWD = 900


class Story:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.random = rig, Random(SEED)
        self.alpha = rig.domain("alpha.test", 3, OLD)
        rig.domain("beta.test", 1, OLD)
        self.list_both_relays(rig.domain("gamma.test", 1).nodes[0])
        (rig.folder / "second.toml").write_text(f'shards = ["127.0.0.1:{rig.base + 99}"]\n')
        self.second = Server("relay", rig.folder / "second.toml")
        rig.also_stop.callback(self.second.stop, signal.SIGKILL)
        self.second.start()
        rig.federate()
        links.impair(rig, [20] * 3, loss=0.02)
        self.record = Record(rig)
        self.clerks: Clerks | None = None

    def list_both_relays(self, node: Node) -> None:
        first, second = (f'"127.0.0.1:{self.rig.base + offset}"' for offset in (0, 99))
        node.config.write_text(
            node.config.read_text().replace(f"relay = {first}", f"relays = [{first}, {second}]"))

    def tell(self) -> str | None:
        record = self.record
        record.start("typists", record_typing)
        record.start("churn", record_churn)
        record.start("churn", partial(record_crowd, CROWD))
        record.take(self.steps())
        if self.clerks:
            self.clerks.finish()
        return record.verdict()

    def steps(self) -> Iterator[str]:
        a, b, c = self.random.sample(self.alpha.nodes, 3)
        yield "two nodes are upgraded"
        restart(self.alpha, a)
        restart(self.alpha, b)
        yield "the third is upgraded"
        c.stop()
        self.old_disk = c, snapshot(c)
        restart(self.alpha, c)
        yield "the leader goes back"
        restart(self.alpha, first := self.alpha.leader(), OLD)
        yield "another is killed, and goes back"
        restart(self.alpha, other := a if a is not first else b, OLD, signal.SIGKILL)
        yield "all are upgraded, and get a second relay"
        for node in sorted(self.alpha.nodes, key=lambda it: it not in (first, other)):
            self.list_both_relays(node)
            restart(self.alpha, node)
        yield "the upgrade is finished"
        finish(a)
        self.clerks = Clerks(self.record, 5)
        yield "the domain is split"
        self.alpha.serving().cli("split", "--hosted", 2, "--followed", 2, "--yes")
        await_all(self.alpha)
        yield "a node returns with its disk of the last release"
        roll_back(*self.old_disk)
        restart(self.alpha, self.old_disk[0])
        yield "the fullest node is stopped in order"
        restart(self.alpha, max(self.alpha.nodes, key=lambda node: metric(node, "clients")))
        yield "all are stopped in order"
        self.alpha.stop()
        self.alpha.start()
        yield "the second relay dies for good"
        self.second.stop(signal.SIGKILL)
        yield "all is well"


main(lambda rig: Story(rig).tell())
