"""After a restore, a node that had no old data serves before its siblings' finds are in force.

After the backup, 2,000 accounts are disabled, and someone is removed. One node's disk is lost.
While the restored nodes start, a writer and the removed reader keep trying that node.
In the control, the node keeps its old data.
"""

import shutil
import time

from access import back_up, remove
from rig import CONTROL, Node, Rig, each, main, need

ACCOUNTS = 2000


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    alpha.add("mallory")
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    bots = [{"name": f"bot{i}", "token": f"bot{i}.{i:024}"} for i in range(ACCOUNTS)]
    answer = alpha.serving().admin("POST", "/accounts", bots)
    need(answer[0] == 204, f"the accounts were not added: {answer}")
    file = back_up(alpha)
    node = alpha.nodes[0]
    each(lambda bot: need(node.admin("POST", f"/accounts/{bot['name']}/disable")[0] == 204,
                          "not disabled"), bots)
    remove(alpha, "alice", pad, "mallory")
    alpha.stop()
    if not CONTROL:
        shutil.rmtree(node.data)
    each(lambda one: one.cli("restore", file, "--keep-tokens"), alpha.nodes)
    each(Node.start, alpha.nodes)

    end = time.monotonic() + 90
    while alpha.api("alice", "POST", f"/conversations/{pad}/messages", {"text": "news"},
                    node=node)[0] != 201:
        need(time.monotonic() < end, "the node takes no edit")
        time.sleep(0.02)
    texts = alpha.texts("mallory", pad, node)
    if isinstance(texts, list) and "news" in texts:
        return "someone who was removed reads text that was written after the restore"
    return None


if __name__ == "__main__":
    main(story)
