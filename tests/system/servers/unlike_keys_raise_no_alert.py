"""Nodes whose keys folders differ are a problem for `lattice status`, but for no metric or log.

A block reaches only two nodes' folders. Each problem that status shows must count in
`lattice_problems`, on which the alert rests. In the control the block reaches all three.

Tags: quick
"""

import re
import shutil
import time

from rig import CONTROL, Rig, call, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    if not CONTROL:
        shutil.copytree(alpha.keys, alpha.folder / "missed")
        config = alpha.nodes[2].config
        config.write_text('keys = "missed"\n' + config.read_text())
    rig.federate()
    alpha.tool("trust", "block", "beta.test")
    time.sleep(20)  # The nodes read their keys folders again.
    code, said = alpha.nodes[0].cli("status", check=False)
    print(said)
    need(code in (0, 3), "a node does not serve")
    pages = b"".join(call(node.port, "GET", "/metrics", node.secret)[1] for node in alpha.nodes)
    counts = [float(count) for count in re.findall(rb"(?m)^lattice_problems (\S+)", pages)]
    need(len(counts) == 3, "a node gives no metrics")
    if code == 3 and not any(counts):
        return f"status exits 3, but lattice_problems is {counts}"
    return None


if __name__ == "__main__":
    main(story)
