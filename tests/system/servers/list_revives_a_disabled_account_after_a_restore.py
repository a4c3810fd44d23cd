"""A restore forgets that an account was disabled, if the account is newer than the backup.

Dan is added by the usual list, and disabled. After a restore over intact old data, the same list
must still give him nothing, and the commands call him locked until he is enabled. In the control he
is added before the backup.
"""

from access import back_up, restore, signs_in
from rig import CONTROL, Rig, main, need

PASSWORD = "the password in the list"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()

    def post_list() -> None:
        listed = [{"name": "dan", "password": PASSWORD}]
        print("the list gets", alpha.serving().admin("POST", "/accounts", listed))

    if CONTROL:
        post_list()
    backup = back_up(alpha)
    post_list()
    alpha.serving().cli("accounts", "disable", "dan")
    post_list()
    need(not signs_in(alpha, "dan", PASSWORD), "dan signs in before the restore")
    restore(alpha, backup)
    post_list()
    if signs_in(alpha, "dan", PASSWORD):
        return "dan was disabled, and signs in again"
    if CONTROL:
        return None
    node = alpha.serving()
    for words in ("status",), ("accounts", "list"), ("accounts", "doubts", "--dismiss"):
        said = node.cli(*words, check=False)[1]
        if not any("dan" in line and "locked" in line for line in said.splitlines()):
            return f"{words} does not call dan locked: {said}"
    node.cli("accounts", "enable", "dan")
    post_list()
    if "dan" in node.cli("accounts", "doubts")[1] or not signs_in(alpha, "dan", PASSWORD):
        return "dan stays locked once he is enabled"
    return None


if __name__ == "__main__":
    main(story)
