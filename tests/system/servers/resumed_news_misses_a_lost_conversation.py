"""Inbox news that is resumed after a restart does not name a conversation that was lost meanwhile.

Bob's page loses its socket. The directory takes him out of a group, and the node restarts. His page
comes back with its `news_mark`, and is told `resumes_news`, so it loads no list. It is never told
of the group's conversation. The control leaves the restart out.

Tags: known issue
"""

import time

import rig
from access import give
from teams import Team
from watcher import Watcher


def story(r: rig.Rig) -> str | None:
    alpha = r.domain("alpha.test", 1)
    r.federate()
    node, team = alpha.nodes[0], Team(alpha, ["ann", "bob"], ["bob"])
    conversation = alpha.create("ann", "outage")
    give(alpha, "ann", conversation, team.address, "editor")
    rig.need(alpha.read("bob", conversation) == ["first"], "Bob has no access")
    before = Watcher(node, alpha.tokens["bob"])
    before.news(7)
    before.link.close()
    left = time.monotonic()
    team.become()
    if not rig.CONTROL:
        node.stop()
        alpha.start()
    rig.need(alpha.read("bob", conversation) == 404, "Bob still has access")
    after = Watcher(node, alpha.tokens["bob"], before.mark)
    rig.need(after.resumes or time.monotonic() < left + 33, "the restart outlasted the mark")
    told = after.news(15)
    if after.resumes and conversation not in told:
        return f"his news was resumed, and names only {told}"
    return None


rig.main(story)
