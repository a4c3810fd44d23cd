"""A token that is newer than the backup outlives a `disable` or `password` after the restore.

A bot gets its token from the operator's list after the backup. The domain is restored over intact
data. The token has leaked, so the operator disables and enables the account (HOW=password: gives
it a new password), and later posts the usual list. The token must stay ended.
In the control, the token is older than the backup.
"""

import os

from access import back_up
from rig import CONTROL, Rig, each, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    node = alpha.nodes[0]
    node.cli("accounts", "add", "bot", "--no-password")
    if CONTROL:
        alpha.add("bot")
    file = back_up(alpha)
    alpha.add("bot")
    alpha.stop()
    each(lambda one: one.cli("restore", file), alpha.nodes)
    alpha.start()
    for verb in ["password"] if os.environ.get("HOW") == "password" else ["disable", "enable"]:
        print(node.cli("accounts", verb, "bot")[1].splitlines()[-1])
    need(alpha.api("bot", "GET", "/conversations")[0] == 401, "the token has not ended")
    print("posting the list answers",
          node.admin("POST", "/accounts", [{"name": "bot", "token": alpha.tokens["bot"]}]))
    if alpha.api("bot", "GET", "/conversations")[0] == 200:
        return "a token that the operator ended after the restore works again"
    return None


if __name__ == "__main__":
    main(story)
