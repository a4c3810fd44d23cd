"""After a restore, `disable` and `password` do not end the backup's tokens for good.

A bot's token leaks, and the domain is restored. The operator repeats the `disable`, as the guide
says, enables the account, and later posts the usual list of accounts. A token that has ended must
stay ended. HOW=password uses a new password instead. The control leaves out the restore.
"""

import os

from rig import CONTROL, Rig, call, each, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("bot")
    alpha.create("bot", "pad")
    node, leaked, file = alpha.nodes[0], alpha.tokens["bot"], rig.folder / "backup"
    node.cli("backup", file)
    if not CONTROL:
        alpha.stop()
        each(lambda one: one.cli("restore", file), alpha.nodes)
        alpha.start()
    for verb in ["password"] if os.environ.get("HOW") == "password" else ["disable", "enable"]:
        print(node.cli("accounts", verb, "bot")[1].splitlines()[-1])
    path = "/v1/conversations/alpha.test/pad"
    need(call(node.port, "GET", path, leaked)[0] == 401, "the token has not ended")
    answer = node.admin("POST", "/accounts", [{"name": "bot", "token": leaked}])
    print("posting the list answers", answer)
    need(answer[0] in (200, 204), "the list was not taken")
    if call(node.port, "GET", path, leaked)[0] == 200:
        return "a token that the operator ended after the restore reads the conversation again"
    return None


if __name__ == "__main__":
    main(story)
