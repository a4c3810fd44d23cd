"""`status --wait` must exit 0 once every node serves.

A split domain's three nodes get new names, which the operator writes into all three files. They
are restarted, and serve. `status --wait` takes the old names from the first node that answers,
asks only those from then on, and at its end calls all three nodes down.

--control: the names stay.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import shards
from rig import CONTROL, Node, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    shards.split(alpha, 0)
    alpha.stop()
    for node in [] if CONTROL else alpha.nodes:
        for other in alpha.nodes:
            text = other.config.read_text()
            other.config.write_text(text.replace(f':{node.port}"', f':{node.port + 20}"'))
        node.port += 20
    first, *others = alpha.nodes
    first.start()
    until("node 0 answers", first.status)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(first.cli, "status", "--wait", 80, check=False)
        time.sleep(3)
        each(Node.start, others)
        until("all serve", alpha.serves)
        code, said = waiting.result()
    need(alpha.serves(), "the domain has stopped serving")
    headline = next(line for line in said.splitlines() if line.startswith("alpha.test"))
    return f"all three serve, but status --wait exits {code} with {headline!r}" if code else None


if __name__ == "__main__":
    main(story)
