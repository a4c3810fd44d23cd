"""One `POST /admin/names` that is within its limits ends the leader, and each repeat the next.

The list has 2,000 display names such as a Chinese directory gives: a name and a department, of 14
characters. Their search words make one log entry of over 8 MiB. The operator gets no answer, and
repeats the call as admin-api.md says. The list must be saved or refused. The control has Latin
names.
"""

import time

from rig import CONTROL, Rig, main, need

NAME = "Wang Xiaoming (R&D)" if CONTROL else "王小明北京研发中心基础架构部"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    names = [f"wang.xiaoming{n}" for n in range(2000)]
    need(alpha.leader().admin("POST", "/accounts", [{"name": name} for name in names])[0] == 204,
         "no accounts")
    listed = [{"name": name, "display_name": NAME} for name in names]
    codes: list[int] = []
    while len(codes) < 3 and (not codes or codes[-1] in (0, 503)):
        running = [node for node in alpha.nodes if node.running()]
        if running:
            codes.append(running[0].admin("POST", "/names", listed)[0])
        time.sleep(4)
    running_now = [node.running() for node in alpha.nodes]
    if not all(running_now) or codes[-1] not in (204, 400, 413):
        return f"the answers were {codes}, and nodes run: {running_now}"
    return None


main(story)
