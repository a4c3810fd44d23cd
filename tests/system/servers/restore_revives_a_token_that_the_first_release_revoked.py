"""A restore brings back a token that 0.1.0 revoked after the backup, though old data lacks it.

A bot's token is revoked after the
backup, the domain is upgraded, and the backup is restored over intact data with `--keep-tokens`.
With HOW=list it is restored without, and the usual list of accounts is posted.
In the control, the token is revoked after the upgrade.
"""

import os

from access import back_up
from rig import CONTROL, LATTICE, Domain, Rig, each, main, need, release


def revoke(domain: Domain) -> None:
    token = domain.serving().admin("GET", "/accounts/bot/tokens")[1][0]
    domain.serving().cli("accounts", "revoke", "bot", token["id"])


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, release("0.1.0"))
    rig.federate()
    alpha.add("bot")
    file = back_up(alpha)
    if not CONTROL:
        revoke(alpha)
    alpha.stop()
    for node in alpha.nodes:
        node.launcher = LATTICE
    alpha.start()
    if CONTROL:
        revoke(alpha)
    listed = [{"name": "bot", "token": alpha.tokens["bot"]}]
    print("before the restore, the list gets", alpha.serving().admin("POST", "/accounts", listed))
    need(alpha.api("bot", "GET", "/conversations")[0] == 401, "the token has not ended")

    options = [] if os.environ.get("HOW") == "list" else ["--keep-tokens"]
    alpha.stop()
    each(lambda node: node.cli("restore", file, *options), alpha.nodes)
    alpha.start()
    if not options:
        print("after it, the list gets", alpha.serving().admin("POST", "/accounts", listed))
    works = alpha.api("bot", "GET", "/conversations")[0] == 200
    return "a revoked token works again" if works else None


if __name__ == "__main__":
    main(story)
