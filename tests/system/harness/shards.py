"""Splitting a domain, and adding nodes to it."""

import re
import shutil
import signal
import subprocess

from rig import LATTICE, Domain, Node, Rig, need, until, within


def allow_splits(domain: Domain) -> None:
    """Before it starts."""
    for node in domain.nodes:
        node.config.write_text("fault_injection = true\n" + node.config.read_text())


def add_node(rig: Rig, domain: Domain, number: int, *options: str) -> Node:
    asked, port = domain.nodes[0], rig.base + 60 + 2 * number + 16 * rig.domains.index(domain)
    text = subprocess.check_output(
        [LATTICE, "nodes", "add", *options, "--url", f"http://127.0.0.1:{port}",
         "--address", f"127.0.0.1:{port + 1}", "--config", str(asked.config)], text=True)
    config = domain.folder / f"node{number}.toml"
    config.write_text(re.sub(r'data = "\w+"', f'data = "data{number}"', text))
    node = Node(config, port, domain.folder / f"data{number}", asked.secret)
    domain.nodes.append(node)
    node.start()
    return node


def grow(rig: Rig, domain: Domain, nodes: int) -> None:
    """To so many nodes, which all serve."""
    for number in range(len(domain.nodes), nodes):
        add_node(rig, domain, number)
    need(within(180, domain.serves), "the added nodes do not serve")


def restore_on_a_new_machine(domain: Domain, backup: object) -> tuple[int, str]:
    """Every node dies, and the first is restored without its data."""
    domain.stop(signal.SIGKILL)
    shutil.rmtree(domain.nodes[0].data)
    return domain.nodes[0].cli("restore", backup, check=False)


def count(node: Node) -> int:
    """The shards in its map, or 0 during a split."""
    code, found = node.admin("GET", "/shards")
    return len(found["shards"]) if code == 200 and not found["splitting"] else 0


def split(domain: Domain, shard: int) -> None:
    """Returns once every running node serves both halves."""
    asked = domain.serving()
    until("no split is under way", lambda: count(asked))
    goal = count(asked) + 1

    def is_taken() -> bool:
        """Only a call that was turned away at the door is repeated. Any other may have split."""
        answer = asked.admin("POST", f"/shards/{shard}/halve")
        need(answer[0] == 204 or "this node is not serving" in str(answer),
             f"shard {shard} was not split: {answer}")
        return answer[0] == 204

    until("the split is taken", is_taken)
    running = [node for node in domain.nodes if node.running()]
    need(within(60, lambda: all(count(node) == goal and node.ready() for node in running)),
         f"the split of shard {shard} does not end")
