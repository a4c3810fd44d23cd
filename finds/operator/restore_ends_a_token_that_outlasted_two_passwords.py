"""A restore with `--keep-tokens` ends a token with which its user changed her password twice.

After the backup Erin changes her password twice, which ends every token but the caller's. A node
stops between the two. Her token must work after the restore. In the control no node stops early.
With HOW=twice none does either, but the backup is also restored between the two changes,
which end 130 other tokens.
"""

import os

from access import back_up, restore, set_password
from rig import CONTROL, Rig, main, need, within

PASSWORDS = ["the password of the backup", "the first new password", "the second new password"]
TWICE = os.environ.get("HOW") == "twice"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()

    def change(name: str, number: int) -> None:
        body = {"current": PASSWORDS[number - 1], "replacement": PASSWORDS[number]}
        need(within(30, lambda: alpha.api(name, "POST", "/password", body)[0] in (200, 204)),
             "the password was not changed")

    def status(name: str) -> int:
        return alpha.api(name, "GET", "/conversations")[0]

    # The first node to log what it found wins, so each takes turns as the one that lags.
    for turn, node in enumerate(alpha.nodes * (1 if CONTROL or TWICE else 4)):
        name = f"erin{turn}"
        alpha.add(name)
        set_password(alpha, name, PASSWORDS[0], "--keep-tokens")
        for _ in range(130 if TWICE else 0):  # Their ends fill more than one log entry.
            other = [{"name": name, "token": f"{name}.{os.urandom(12).hex()}"}]
            need(alpha.serving().admin("POST", "/accounts", other)[0] == 204, "no token")
        file = back_up(alpha, name)
        change(name, 1)
        if TWICE and not CONTROL:
            restore(alpha, file)
        elif not CONTROL:
            node.stop()
        change(name, 2)
        need(status(name) == 200, "the token did not outlast the passwords")
        restore(alpha, file)
        if status(name) != 200:
            listed = [{"name": name, "token": alpha.tokens[name]}]
            print("posting it again:", alpha.serving().admin("POST", "/accounts", listed))
            return f"a valid token answers {status(name)} after the restore, in turn {turn}"
    return None


if __name__ == "__main__":
    main(story)
