"""A promise breaks while a split domain gains and loses nodes, and they fail in every way.

Beta runs the last release, and the relay loses frames.

Tags: by name
"""

import shutil
import signal
import time
from collections.abc import Iterator
from functools import partial
from random import Random

import links
import shards
from checker.churn.recorder import record_churn, record_typing
from clerks import Clerks
from records import (SEED, Record, add_node, await_all, metric, port_of_added, record_crowd,
                     restart, roll_back, snapshot)
from rig import LAST_RELEASE, Node, Rig, each, main, need, release, until, within

CROWD = 1200


class Story:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.random = rig, Random(SEED)
        self.alpha = rig.domain("alpha.test", 3)
        rig.domain("beta.test", 1, release(LAST_RELEASE))
        rig.domain("gamma.test", 1)
        shards.allow_splits(self.alpha)
        rig.federate()
        links.impair(rig, [20] * 3, loss=0.02)
        self.numbered = list(self.alpha.nodes)

    def tell(self) -> str | None:
        record = Record(self.rig)
        record.domains[0].urls += [f"http://127.0.0.1:{port_of_added(self.rig, n)}" for n in (3, 4)]
        record.start("typists", record_typing)
        record.start("churn", record_churn)
        record.start("churn", partial(record_crowd, CROWD))
        clerks = Clerks(record, 5)
        record.take(self.steps())
        clerks.finish()
        return record.verdict()

    def seats(self, shard: int) -> list[Node]:
        """Its leader comes first."""
        found: list[int] = []

        def is_led() -> bool:
            status, placed = self.alpha.serving().admin("GET", "/nodes")
            if status == 200 and (its := placed["shards"][shard]).get("leader", -1) >= 0:
                found.extend(sorted(its["nodes"], key=lambda node: node != int(its["leader"])))
            return bool(found)
        until(f"shard {shard} has a leader", is_led)
        return [self.numbered[number] for number in found if number >= 0]

    def any_leader(self) -> Node:
        return self.seats(self.random.randrange(4))[0]

    def cut(self, node: Node, seconds: float) -> None:
        need(node.admin("POST", "/cut")[0] == 204, "the node was not cut off")
        time.sleep(seconds)
        node.admin("POST", "/heal")

    def steps(self) -> Iterator[str]:
        yield "the domain is split"
        self.alpha.serving().cli("split", "--hosted", 2, "--followed", 2, "--yes")
        await_all(self.alpha)
        yield "two nodes are added, and a leader is killed"
        self.numbered += [add_node(self.rig, self.alpha, number) for number in (3, 4)]
        (early := self.any_leader()).stop(signal.SIGKILL)
        disk = snapshot(early)
        restart(self.alpha, early)
        yield "a leader is paused for 11 s"
        (node := self.any_leader()).send(signal.SIGSTOP)
        time.sleep(11)
        node.send(signal.SIGCONT)
        await_all(self.alpha)
        yield "a leader is cut off for 11 s"
        self.cut(self.any_leader(), 11)
        await_all(self.alpha)
        yield "a leader loses its disk"
        (node := self.any_leader()).lose_power()
        shutil.rmtree(node.data)
        restart(self.alpha, node)
        yield "a node returns with an old disk"
        roll_back(early, disk)
        restart(self.alpha, early)
        yield "an added node is stopped in order"
        restart(self.alpha, max(self.numbered[3:], key=lambda it: metric(it, "clients")))
        yield "one node is lost, another reboots, and the operator proceeds"
        until("no copy moves", lambda: self.seats(0)[0].cli("may-stop", check=False)[0] == 0)
        lost, rebooted = self.seats(0)[:2]
        each(Node.lose_power, [lost, rebooted])
        rebooted.start()
        until("it runs", rebooted.status)
        rest = [node for node in self.numbered if node is not lost]

        def proceeds() -> bool:
            rebooted.cli("proceed-without", self.numbered.index(lost), "--yes", check=False)
            return within(10, lambda: all(map(Node.ready, rest)))
        until("the others serve", proceeds)
        yield "the lost node returns"
        restart(self.alpha, lost)
        yield "the root's leader is drained, and another node is cut off"
        drained, other = self.seats(0)[:2]
        number = self.numbered.index(drained)
        until("it drains", lambda: other.admin("POST", f"/nodes/{number}/drain")[0] == 204)
        self.cut(other, 4)
        rest = [node for node in self.numbered if node is not drained]
        until("the others serve", lambda: all(map(Node.ready, rest)))
        other.cli("nodes", "drain", number, check=False)
        need(len(other.admin("GET", "/nodes")[1]["nodes"]) == 4, "the node was not removed")
        drained.stop()
        self.alpha.nodes.remove(drained)
        yield "all nodes and the relay lose power"
        each(Node.lose_power, self.alpha.nodes)
        self.rig.relay.stop(signal.SIGKILL)
        self.rig.relay.start()
        self.alpha.start()
        yield "all is well"
        time.sleep(3)


main(lambda rig: Story(rig).tell())
